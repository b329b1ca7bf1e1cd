//! Replacing the certificate authority, the machines' certificates and the token key without an outage.
//!
//! Every machine must trust a new key before any machine or client uses it, and the old key must be out of
//! use before it loses trust. Hence three steps; after each, the operator copies the bundle to the hosts
//! and restarts the cluster. Each step can be repeated after an interruption.

use anyhow::{Result, bail, ensure};
use folkring_host::files::{read_text, remove_file, write_file};
use folkring_host::operator::Operator;
use folkring_host::tls::{CertificateAuthority, MachineCredentials};
use folkring_host::token::generate_key_pair;

use crate::directory::ClusterDirectory;

#[derive(Clone, Copy, Debug)]
pub enum RotationStep {
    /// Creates new keys and trusts them beside the old ones.
    Prepare,
    /// Signs with the new keys, and reissues the machines' certificates and the admin token.
    Activate,
    /// Stops trusting the old keys.
    Finish,
}

pub fn rotate_keys(directory: &ClusterDirectory, step: RotationStep) -> Result<()> {
    let current_authority = CertificateAuthority::from_key_pem(&directory.read_secret("ca.key")?)?;
    let _lock = directory.acquire_lock()?;
    let (bundle, mut config) = (directory.get_bundle(), directory.read_config()?);
    let is_prepared = directory.secret_file("ca.next.key").exists();
    match step {
        RotationStep::Prepare if is_prepared => Ok(()),
        RotationStep::Prepare => {
            let (authority, token_keys) = (CertificateAuthority::generate()?, generate_key_pair()?);
            let roots = read_text(&bundle.ca_certificate_file())? + &authority.issue_root_certificate()?;
            write_file(&bundle.ca_certificate_file(), roots)?;
            config.token_public_keys.push(token_keys.public_key);
            bundle.write_config(&config)?;
            write_file(&directory.secret_file("token.next.key"), token_keys.secret_key)?;
            write_file(&directory.secret_file("ca.next.key"), authority.to_key_pem())
        }
        RotationStep::Activate => {
            ensure!(is_prepared, "no new keys exist; run `folkring cluster rotate-keys prepare` first");
            let next_key = directory.read_secret("ca.next.key")?;
            let roots = read_text(&bundle.ca_certificate_file())?;
            check_machine_access(directory, &CertificateAuthority::from_key_pem(&next_key)?, &roots)?;
            write_file(&directory.secret_file("ca.key"), next_key)?;
            write_file(&directory.secret_file("token.key"), directory.read_secret("token.next.key")?)?;
            let mut operator = directory.open_operator()?;
            operator.refresh_map()?;
            directory.issue_certificates(operator.map(), &config, |_| true)?;
            directory.write_admin_token(operator.map())?;
            remove_file(&directory.secret_file("ca.next.key"))?;
            remove_file(&directory.secret_file("token.next.key"))
        }
        RotationStep::Finish => {
            ensure!(
                !is_prepared,
                "the new keys are not in use; run `folkring cluster rotate-keys activate` first"
            );
            let roots = current_authority.issue_root_certificate()?;
            check_machine_access(directory, &current_authority, &roots)?;
            write_file(&bundle.ca_certificate_file(), roots)?;
            config.token_public_keys = config.token_public_keys.pop().into_iter().collect();
            bundle.write_config(&config)
        }
    }
}

/// Requires that each node that answers now also answers a peer that has a certificate of `authority` and trusts
/// `roots_pem`. Otherwise the step would cut that node off from the operator and from every restarted machine.
fn check_machine_access(
    directory: &ClusterDirectory,
    authority: &CertificateAuthority,
    roots_pem: &str,
) -> Result<()> {
    let mut operator = directory.open_operator()?;
    if operator.map().is_local {
        return Ok(());
    }
    operator.refresh_map()?;
    let map = operator.map().clone();
    let (machine_id, machine) = (map.machines.iter())
        .min_by_key(|(machine_id, _)| map.retired_machines.contains_key(machine_id))
        .expect("a map has a machine");
    let certificate = authority.issue_machine_certificate(machine_id.0, &machine.address.host)?;
    let next_operator = Operator::new(&directory.get_bundle(), map.clone())?
        .with_credentials(MachineCredentials::from_pem(roots_pem, &certificate)?);
    let reports = next_operator.with_long_timeout().fetch_reports(map.nodes.keys().copied())?;
    let other_nodes = map.nodes.keys().copied().filter(|node_id| !reports.contains_key(node_id));
    let reports = operator.with_long_timeout().fetch_reports(other_nodes)?;
    match reports.keys().next() {
        None => Ok(()),
        Some(node_id) => bail!(
            "machine {} has not loaded the previous step, and nothing was changed; copy the bundle to every host and \
             run `folkring cluster restart` first",
            map.nodes[node_id].machine_id
        ),
    }
}
