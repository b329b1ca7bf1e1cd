//! The cluster's certificates and TLS configurations.
//!
//! Each cluster has its own certificate authority, so a valid certificate proves membership, unless the cluster
//! map shows that its machine was removed. A certificate names `machine-N.folkring.internal`, which other nodes verify, then
//! its host, which clients verify, and then the names that all gateways share behind a load balancer. Links between hosts
//! require one from both sides.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use folkring_tcp::build_crypto_provider;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, NamedGroup, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// A log entry leaves in one write. With the default of 64 KiB, each of many writes would end in a short packet.
const LINK_BUFFER_BYTES: usize = 1 << 20;
const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// An expired certificate would partition the cluster, so rotation is a command rather than a deadline.
const CERTIFICATE_LIFETIME_DAYS: u32 = 3650;

/// For the client of S3, which takes the process's default provider. A library must leave that to the program.
pub fn install_crypto_provider() {
    let _ = build_crypto_provider().install_default();
}

/// The key that signs the machines' certificates.
pub struct CertificateAuthority {
    key: KeyPair,
}

impl CertificateAuthority {
    pub fn generate() -> Result<Self> {
        Ok(Self { key: generate_key()? })
    }

    pub fn from_key_pem(key_pem: &str) -> Result<Self> {
        Ok(Self { key: KeyPair::from_pem(key_pem).context("invalid certificate authority key")? })
    }

    pub fn to_key_pem(&self) -> String {
        self.key.serialize_pem()
    }

    pub fn issue_root_certificate(&self) -> Result<String> {
        Ok(self.build_root_parameters()?.self_signed(&self.key)?.pem())
    }

    /// Returns a certificate followed by its new private key, as PEM.
    pub fn issue_machine_certificate(&self, machine_id: u32, host: &str) -> Result<String> {
        self.issue_certificate_with_shared_names(machine_id, host, &[])
    }

    /// Like [`Self::issue_machine_certificate`], with further names.
    pub fn issue_certificate_with_shared_names(
        &self,
        machine_id: u32,
        host: &str,
        shared_names: &[String],
    ) -> Result<String> {
        let name = format_machine_name(machine_id);
        let parameters = build_parameters(&name, [&[name.clone(), host.to_owned()], shared_names].concat())?;
        self.sign_certificate(
            parameters,
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth],
        )
    }

    /// Like [`Self::issue_machine_certificate`], for a load balancer that terminates TLS. No node accepts it on a link.
    pub fn issue_balancer_certificate(&self, names: &[String]) -> Result<String> {
        let parameters = build_parameters("Folkring load balancer", names.to_vec())?;
        self.sign_certificate(parameters, vec![ExtendedKeyUsagePurpose::ServerAuth])
    }

    fn sign_certificate(
        &self,
        mut parameters: CertificateParams,
        purposes: Vec<ExtendedKeyUsagePurpose>,
    ) -> Result<String> {
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = purposes;
        let key = generate_key()?;
        let certificate =
            parameters.signed_by(&key, &Issuer::new(self.build_root_parameters()?, &self.key))?;
        Ok(certificate.pem() + &key.serialize_pem())
    }

    /// The name derives from the key, so the two authorities that are trusted during a rotation differ.
    fn build_root_parameters(&self) -> Result<CertificateParams> {
        let name = format!("Folkring cluster authority {:08x}", crc32fast::hash(self.key.public_key_raw()));
        let mut parameters = build_parameters(&name, Vec::new())?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(parameters)
    }
}

/// P-256 is as strong as the key exchange. With the library's default, P-384, a handshake takes milliseconds of CPU time,
/// and a failover needs many at once.
fn generate_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

fn build_parameters(common_name: &str, alternative_names: Vec<String>) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(alternative_names)?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    // A machine whose clock is behind must still accept its peers: `not_before` keeps its default, 1975.
    parameters.not_after = (SystemTime::now() + DAY * CERTIFICATE_LIFETIME_DAYS).into();
    Ok(parameters)
}

fn format_machine_name(machine_id: u32) -> String {
    format!("machine-{machine_id}.folkring.internal")
}

/// Reads the first name of a verified certificate.
fn read_machine_id(certificate: &CertificateDer) -> Option<u32> {
    let name = webpki::EndEntityCert::try_from(certificate).ok()?.valid_dns_names().next()?;
    folkring_api::parse_machine_name(name)
}

/// The order of `keys` and duplicates have no effect.
pub(crate) fn compute_key_checksum<'a>(keys: impl Iterator<Item = &'a [u8]>) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    BTreeSet::from_iter(keys).into_iter().for_each(|key| hasher.update(key));
    hasher.finalize()
}

/// One machine's certificate and the authorities that it trusts.
#[derive(Clone)]
pub struct MachineCredentials {
    link_connector: TlsConnector,
    link_acceptor: TlsAcceptor,
    gateway_config: Arc<ServerConfig>,
    /// Covers the public keys of the trusted authorities, because a root certificate differs each time it is issued.
    pub(crate) authorities_checksum: u32,
    /// Covers the name of the authority that signed the machine's certificate.
    pub(crate) issuer_checksum: u32,
}

impl MachineCredentials {
    /// `authorities_pem` holds one or more root certificates; `machine_pem` holds a certificate and its key.
    pub fn from_pem(authorities_pem: &str, machine_pem: &str) -> Result<Self> {
        let mut provider = build_crypto_provider();
        // A rustls server selects P-384 whenever both sides have it, whatever their order.
        provider.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
        let provider = Arc::new(provider);
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(authorities_pem.as_bytes()) {
            roots.add(certificate?)?;
        }
        let roots = Arc::new(roots);
        let chain = CertificateDer::pem_slice_iter(machine_pem.as_bytes()).collect::<Result<Vec<_>, _>>()?;
        let key = PrivateKeyDer::from_pem_slice(machine_pem.as_bytes())?;
        let authorities_checksum =
            compute_key_checksum(roots.roots.iter().map(|root| root.subject_public_key_info.as_ref()));
        let certificate = chain.first().context("machine_pem holds no certificate")?;
        let issuer_checksum = crc32fast::hash(webpki::EndEntityCert::try_from(certificate)?.issuer());

        let link_client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut link_server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        link_server.send_tls13_tickets = 0;
        let mut gateway_config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        gateway_config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Self {
            link_connector: Arc::new(link_client).into(),
            link_acceptor: Arc::new(link_server).into(),
            gateway_config: Arc::new(gateway_config),
            authorities_checksum,
            issuer_checksum,
        })
    }

    /// The configuration of the client listener. Clients authenticate with tokens, not certificates.
    pub fn gateway_config(&self) -> Arc<ServerConfig> {
        self.gateway_config.clone()
    }

    pub async fn connect_link<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        machine_id: u32,
        stream: S,
    ) -> io::Result<tokio_rustls::client::TlsStream<S>> {
        let name = ServerName::try_from(format_machine_name(machine_id)).map_err(io::Error::other)?;
        self.link_connector
            .connect_with(name, stream, |connection| connection.set_buffer_limit(Some(LINK_BUFFER_BYTES)))
            .await
    }

    /// Also returns the machine id in the peer's certificate.
    pub async fn accept_link<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> io::Result<(tokio_rustls::server::TlsStream<S>, u32)> {
        let stream = self
            .link_acceptor
            .accept_with(stream, |connection| connection.set_buffer_limit(Some(LINK_BUFFER_BYTES)))
            .await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let machine_id = certificate.and_then(read_machine_id);
        Ok((stream, machine_id.ok_or_else(|| io::Error::other("the peer's certificate names no machine"))?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn new_keys_use_p256_and_work_with_the_p384_authority_of_an_older_cluster() {
        assert_eq!(CertificateAuthority::generate().unwrap().key.algorithm(), &PKCS_ECDSA_P256_SHA256);
        let old_key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap();
        let authority = CertificateAuthority::from_key_pem(&old_key.serialize_pem()).unwrap();
        let machine_pem = authority.issue_machine_certificate(7, "localhost").unwrap();
        let key = KeyPair::try_from(&PrivateKeyDer::from_pem_slice(machine_pem.as_bytes()).unwrap()).unwrap();
        assert_eq!(key.algorithm(), &PKCS_ECDSA_P256_SHA256);

        let root_pem = authority.issue_root_certificate().unwrap();
        let credentials = MachineCredentials::from_pem(&root_pem, &machine_pem).unwrap();
        let (client, server) = tokio::io::duplex(1 << 16);
        let links = tokio::try_join!(credentials.connect_link(7, client), credentials.accept_link(server));
        assert_eq!(links.unwrap().1.1, 7);
    }

    #[tokio::test]
    async fn link_uses_x25519() {
        let authority = CertificateAuthority::generate().unwrap();
        let machine_pem = authority.issue_machine_certificate(7, "localhost").unwrap();
        let credentials =
            MachineCredentials::from_pem(&authority.issue_root_certificate().unwrap(), &machine_pem).unwrap();
        let (client, server) = tokio::io::duplex(1 << 16);
        let (link, _) =
            tokio::try_join!(credentials.connect_link(7, client), credentials.accept_link(server)).unwrap();
        assert_eq!(link.get_ref().1.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
    }

    #[tokio::test]
    async fn node_refuses_the_certificate_of_a_load_balancer() {
        let (authority, names) = (CertificateAuthority::generate().unwrap(), ["gateway.example".to_owned()]);
        let [machine, balancer] = [
            authority.issue_certificate_with_shared_names(7, "localhost", &names),
            authority.issue_balancer_certificate(&names),
        ]
        .map(|pem| {
            MachineCredentials::from_pem(&authority.issue_root_certificate().unwrap(), &pem.unwrap()).unwrap()
        });
        for (credentials, expected_machine_id) in [(&machine, Some(7)), (&balancer, None)] {
            let (client, server) = tokio::io::duplex(1 << 16);
            let (_link, accepted) =
                tokio::join!(credentials.connect_link(7, client), machine.accept_link(server));
            assert_eq!(accepted.ok().map(|(_, machine_id)| machine_id), expected_machine_id);
        }
    }
}
