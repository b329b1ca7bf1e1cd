//! Verifies the gateways' certificates. That of a removed machine keeps a valid signature until the next key rotation, so
//! the verifier also refuses the machines that the cluster has reported as removed.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use folkring_api::v1::GatewayList;
use rustc_hash::FxHashSet;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, Der, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, RootCertStore, SignatureScheme};

use super::credentials::{Credential, CredentialSource};
use crate::Result;

#[derive(Debug)]
struct Authorities {
    /// These identify the authorities, because the last step of a key rotation reissues the root certificate.
    public_keys: Vec<Der<'static>>,
    verifier: Arc<WebPkiServerVerifier>,
}

#[derive(Debug, Default)]
struct Removals {
    /// Those that were trusted at the last use.
    authorities: Vec<Der<'static>>,
    machine_ids: FxHashSet<u32>,
    first_machine_id: u32,
}

impl Removals {
    fn contains(&self, machine_id: u32) -> bool {
        machine_id < self.first_machine_id || self.machine_ids.contains(&machine_id)
    }
}

#[derive(Debug)]
pub(super) struct GatewayVerifier {
    authorities: Arc<Credential<Arc<Authorities>>>,
    removals: Mutex<Removals>,
}

fn parse_authorities(pem: &str) -> Result<Arc<Authorities>, String> {
    let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    build_authorities(certificates.map_err(|error| format!("the CA certificate is not valid PEM: {error}"))?)
        .ok_or_else(|| "expected at least one CA certificate in PEM format".to_owned())
}

fn build_authorities(certificates: Vec<CertificateDer<'static>>) -> Option<Arc<Authorities>> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    let public_keys = roots.roots.iter().map(|root| root.subject_public_key_info.clone()).collect();
    let provider = folkring_tcp::build_crypto_provider();
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.into()).build().ok()?;
    Some(Arc::new(Authorities { public_keys, verifier }))
}

fn read_machine_id(certificate: &CertificateDer) -> Option<u32> {
    folkring_api::parse_machine_name(
        webpki::EndEntityCert::try_from(certificate).ok()?.valid_dns_names().next()?,
    )
}

impl GatewayVerifier {
    pub fn open(source: &CredentialSource) -> Result<Self> {
        Ok(Self { authorities: Credential::open(source, parse_authorities)?, removals: Mutex::default() })
    }

    /// Returns `None` if the system has no authority.
    pub fn from_system() -> Option<Self> {
        let authorities = build_authorities(rustls_native_certs::load_native_certs().certs)?;
        Some(Self {
            authorities: Credential::from_value(authorities, parse_authorities),
            removals: Mutex::default(),
        })
    }

    /// Returns whether one of them is new. A gateway with an old map cannot undo a removal.
    pub fn add_removed_machines(&self, list: &GatewayList) -> bool {
        let mut removals = self.lock_removals(&self.authorities.read_value());
        let previous = (removals.machine_ids.len(), removals.first_machine_id);
        removals.machine_ids.extend(&list.removed_machine_ids);
        removals.first_machine_id = removals.first_machine_id.max(list.first_machine_id);
        (removals.machine_ids.len(), removals.first_machine_id) != previous
    }

    /// Each step of a key rotation keeps an authority. If none remains, the ids name machines of another cluster, such as a
    /// restored one.
    fn lock_removals(&self, Authorities { public_keys, .. }: &Authorities) -> MutexGuard<'_, Removals> {
        let mut removals = self.removals.lock().unwrap_or_else(PoisonError::into_inner);
        if !public_keys.iter().any(|key| removals.authorities.contains(key)) {
            *removals = Removals::default();
        }
        removals.authorities.clone_from(public_keys);
        removals
    }
}

/// Every check is that of the standard verifier for the current authorities, except that for removed machines.
impl ServerCertVerifier for GatewayVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let authorities = self.authorities.read_value();
        if read_machine_id(end_entity).is_some_and(|id| self.lock_removals(&authorities).contains(id)) {
            return Err(rustls::CertificateError::Revoked.into());
        }
        authorities.verifier.verify_server_cert(end_entity, intermediates, server_name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.authorities.read_value().verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.authorities.read_value().verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.authorities.read_value().verifier.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use folkring_host::tls::CertificateAuthority;

    use super::*;

    #[test]
    fn removals_outlast_a_reissued_root_certificate_but_not_its_key() {
        let [authority, other_authority] = [(); 2].map(|()| CertificateAuthority::generate().unwrap());
        let verifier = GatewayVerifier::open(&authority.issue_root_certificate().unwrap().into()).unwrap();
        verifier.add_removed_machines(&GatewayList { removed_machine_ids: vec![7], ..Default::default() });
        let removal_counts = [authority, other_authority].map(|authority| {
            let authorities = parse_authorities(&authority.issue_root_certificate().unwrap()).unwrap();
            verifier.lock_removals(&authorities).machine_ids.len()
        });
        assert_eq!(removal_counts, [1, 0]);
    }
}
