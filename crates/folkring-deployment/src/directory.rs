//! The operator's directory of a cluster.
//!
//! ```text
//! admin.token   a token with the admin role
//! balancer.pem  a certificate and its key for a load balancer, if the cluster has public names
//! bootstrap.json  which volumes `cluster bootstrap` has permitted to start as new
//! secrets/      the keys that sign certificates and tokens; no machine needs them
//! bundle/       see [`folkring_host::bundle`]
//! machine-N/    data and logs of a machine that runs from this directory
//! run/          those machines' locks, process ids and first-start markers
//! restore.incomplete  exists while a restore writes the above, which is no cluster until then
//! ```
//!
//! Nothing that identifies the cluster is under `machine-N/`, so that directory may be emptied or rolled back.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use folkring_host::addresses::list_client_endpoints;
use folkring_host::bundle::{Bundle, ClusterConfig, SavedMap};
use folkring_host::files::{
    create_private_directory, read_text, remove_file, sync_files, write_file, write_unsynced_file,
};
use folkring_host::machine::Machine;
use folkring_host::operator::Operator;
use folkring_host::tls::CertificateAuthority;
use folkring_host::token::{self, IssuedToken};
use folkring_wire::{ClusterMap, MachineId};
use uuid::Uuid;

use crate::kept_credentials::{KeptCredentials, remove_next_secrets};
use crate::public_names::list_shared_names;
use crate::setting_limits::check_settings;

const ADMIN_TOKEN_LIFETIME: Duration = Duration::from_secs(3650 * 24 * 60 * 60);

/// What a client needs to reach a cluster. It has no `Debug`, which keeps the token out of logs.
#[derive(Clone)]
pub struct ClientAccess {
    /// Gateway URLs, such as `http://127.0.0.1:7400`.
    pub endpoints: Vec<String>,
    pub token: String,
    /// The authority that signed the certificates of `https` endpoints.
    pub ca_certificate_pem: Option<String>,
}

#[derive(Clone, Debug)]
pub struct ClusterDirectory {
    path: PathBuf,
}

impl ClusterDirectory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        let path = path.into();
        Self { path: std::path::absolute(&path).unwrap_or(path) }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn admin_token_file(&self) -> PathBuf {
        self.path.join("admin.token")
    }

    pub fn ca_certificate_file(&self) -> PathBuf {
        self.get_bundle().ca_certificate_file()
    }

    pub fn balancer_certificate_file(&self) -> PathBuf {
        self.path.join("balancer.pem")
    }

    pub(crate) fn secret_file(&self, name: &str) -> PathBuf {
        self.path.join("secrets").join(name)
    }

    pub(crate) fn run_directory(&self) -> PathBuf {
        self.path.join("run")
    }

    /// A host's copy of the bundle also serves as a cluster directory, for commands that need no secret.
    pub fn get_bundle(&self) -> Bundle {
        let bundle = Bundle { path: self.path.clone() };
        if bundle.exists() { bundle } else { Bundle { path: self.path.join("bundle") } }
    }

    /// The machine `machine_id`, with its data inside this directory.
    pub fn get_machine(&self, machine_id: MachineId) -> Machine {
        let name = format!("machine-{machine_id}");
        Machine {
            machine_id,
            bundle: self.get_bundle(),
            data_directory: self.path.join(&name),
            run_directory: self.run_directory().join(&name),
        }
    }

    pub fn read_config(&self) -> Result<ClusterConfig> {
        self.check_existence()?;
        self.get_bundle().read_config()
    }

    /// The newest map in the bundle or on a machine that runs from this directory.
    pub fn read_map(&self) -> Result<Arc<ClusterMap>> {
        self.check_existence()?;
        let bundle_map = SavedMap::read(&self.get_bundle().path)?.map;
        let saved_maps = self
            .list_machines()
            .into_iter()
            .filter_map(|machine| SavedMap::read(&machine.data_directory).ok());
        Ok(saved_maps
            .fold(bundle_map, |newest, saved| std::cmp::max_by_key(saved.map, newest, |map| map.version)))
    }

    /// The machines that run or have run from this directory, including those that left the map.
    pub fn list_machines(&self) -> Vec<Machine> {
        let entries = self.run_directory().read_dir().into_iter().flatten().flatten();
        let indexes =
            entries.filter_map(|entry| entry.file_name().to_str()?.strip_prefix("machine-")?.parse().ok());
        indexes.map(|index| self.get_machine(MachineId(index))).collect()
    }

    pub fn read_endpoints(&self) -> Result<Vec<String>> {
        Ok(list_client_endpoints(&self.read_config()?, &*self.read_map()?))
    }

    pub fn read_admin_access(&self) -> Result<ClientAccess> {
        Ok(ClientAccess {
            endpoints: self.read_endpoints()?,
            token: read_text(&self.admin_token_file())?.trim().to_owned(),
            ca_certificate_pem: Some(read_text(&self.ca_certificate_file())?),
        })
    }

    pub fn open_operator(&self) -> Result<Operator> {
        Operator::new(&self.get_bundle(), self.read_map()?)
    }

    /// Asks the cluster. If no node answers, the result is that of the saved map. An outdated value is safe: it only
    /// makes a new token invalid if its subject has been revoked since.
    pub fn fetch_revocation_version(&self) -> Result<u64> {
        let mut operator = self.open_operator()?;
        operator.refresh_map()?;
        Ok(operator.map().get_token_version())
    }

    pub fn create_token(
        &self,
        role: token::Role,
        subject: &str,
        member_id: Option<u64>,
        lifetime: Duration,
    ) -> Result<IssuedToken> {
        self.create_token_at_version(role, subject, member_id, lifetime, self.fetch_revocation_version()?)
    }

    /// Like [`Self::create_token`], but contacts no node.
    pub fn create_token_at_version(
        &self,
        role: token::Role,
        subject: &str,
        member_id: Option<u64>,
        lifetime: Duration,
        revocation_version: u64,
    ) -> Result<IssuedToken> {
        token::create_token(
            &self.read_secret("token.key")?,
            role,
            subject,
            member_id,
            lifetime,
            revocation_version,
        )
    }

    /// Creates the directory and excludes other commands that change it, until the result is dropped.
    pub fn acquire_lock(&self) -> Result<File> {
        let lock = self.acquire_restore_lock()?;
        self.check_no_interrupted_restore()?;
        Ok(lock)
    }

    /// Like [`Self::acquire_lock`], but also accepts the files of an interrupted restore.
    pub(crate) fn acquire_restore_lock(&self) -> Result<File> {
        create_private_directory(&self.path)?;
        let directory = File::open(&self.path)?;
        directory.lock().with_context(|| format!("cannot lock {}", self.path.display()))?;
        Ok(directory)
    }

    pub(crate) fn get_restore_marker_file(&self) -> PathBuf {
        self.path.join("restore.incomplete")
    }

    fn check_no_interrupted_restore(&self) -> Result<()> {
        ensure!(
            !self.get_restore_marker_file().exists(),
            "a restore into {} has not finished; if it was interrupted, run `folkring restore` again",
            self.path.display()
        );
        Ok(())
    }

    pub(crate) fn check_unused(&self, map: &ClusterMap) -> Result<()> {
        let has_data =
            map.machines.keys().any(|&machine_id| self.get_machine(machine_id).data_directory.exists());
        ensure!(
            !self.get_bundle().exists() && !has_data,
            "{} already contains a cluster",
            self.path.display()
        );
        Ok(())
    }

    /// Writes a new cluster with a new identity and new keys. The caller holds the directory's lock.
    pub fn create_cluster(&self, map: ClusterMap, config: ClusterConfig) -> Result<()> {
        self.create_cluster_with_credentials(map, config, None)
    }

    /// Like [`Self::create_cluster`], but with the keys of `credentials` if there are any.
    pub(crate) fn create_cluster_with_credentials(
        &self,
        map: ClusterMap,
        mut config: ClusterConfig,
        credentials: Option<&KeptCredentials>,
    ) -> Result<()> {
        let bundle = self.get_bundle();
        self.check_unused(&map)?;
        check_settings(&config.build_settings(&map)?)?;
        create_private_directory(&bundle.path)?;
        create_private_directory(&self.secret_file(""))?;

        remove_next_secrets(self)?;
        config.token_public_keys =
            credentials.map_or_else(|| self.generate_keys(), |credentials| credentials.write_keys(self))?;
        self.write_admin_token(&map)?;
        self.issue_certificates(&map, &config, |_| true)?;
        if map.is_local {
            map.machines
                .keys()
                .try_for_each(|&machine_id| self.get_machine(machine_id).mark_first_start(&map))?;
        }

        config.cluster_id = Uuid::from_u128(rand::random());
        // An interrupted attempt may have left a map with another `cluster_id`.
        SavedMap::remove_files(&bundle.path)?;
        SavedMap { cluster_id: config.cluster_id, map: Arc::new(map) }.write_if_newer(&bundle.path)?;
        // The cluster exists from this write on.
        bundle.write_config(&config)
    }

    /// Returns the public keys of tokens.
    fn generate_keys(&self) -> Result<Vec<String>> {
        let (token_keys, authority) = (token::generate_key_pair()?, CertificateAuthority::generate()?);
        write_file(&self.secret_file("token.key"), token_keys.secret_key)?;
        write_file(&self.secret_file("ca.key"), authority.to_key_pem())?;
        write_file(&self.ca_certificate_file(), authority.issue_root_certificate()?)?;
        Ok(vec![token_keys.public_key])
    }

    /// Replaces the bundle's configuration, and the certificates if their names change. The caller holds the directory's lock.
    pub fn update_config(&self, config: &ClusterConfig) -> Result<()> {
        if list_shared_names(config) != list_shared_names(&self.read_config()?) {
            let mut operator = self.open_operator()?;
            operator.refresh_map()?;
            // The certificates come first, so that a repetition completes an interrupted change.
            self.issue_certificates(operator.map(), config, |_| true)?;
        }
        self.get_bundle().write_config(config)
    }

    /// Issues the certificates of the load balancer and of the machines of `map` whose file satisfies `is_selected`.
    pub fn issue_certificates(
        &self,
        map: &ClusterMap,
        config: &ClusterConfig,
        is_selected: impl Fn(&Path) -> bool,
    ) -> Result<()> {
        let authority = CertificateAuthority::from_key_pem(&self.read_secret("ca.key")?)?;
        let (shared_names, balancer_file) = (list_shared_names(config), self.balancer_certificate_file());
        if shared_names.is_empty() {
            remove_file(&balancer_file)?;
        } else if is_selected(&balancer_file) {
            write_file(&balancer_file, authority.issue_balancer_certificate(&shared_names)?)?;
        }
        let mut paths = Vec::new();
        for (&machine_id, machine) in map.machines.iter().filter(|_| !map.is_local) {
            let path = self.get_bundle().machine_certificate_file(machine_id);
            if is_selected(&path) {
                write_unsynced_file(
                    &path,
                    authority.issue_certificate_with_shared_names(
                        machine_id.0,
                        &machine.address.host,
                        &shared_names,
                    )?,
                )?;
                paths.push(path);
            }
        }
        sync_files(&paths)
    }

    pub(crate) fn write_admin_token(&self, map: &ClusterMap) -> Result<()> {
        let version = map.get_token_version();
        let issued =
            self.create_token_at_version(token::Role::Admin, "admin", None, ADMIN_TOKEN_LIFETIME, version)?;
        write_file(&self.admin_token_file(), issued.token)
    }

    pub(crate) fn read_secret(&self, name: &str) -> Result<String> {
        read_text(&self.secret_file(name)).or_else(|error| {
            self.check_existence()?;
            Err(error.context("this command needs the directory that `folkring cluster init` wrote"))
        })
    }

    fn check_existence(&self) -> Result<()> {
        self.check_no_interrupted_restore()?;
        ensure!(
            self.get_bundle().exists(),
            "no cluster in {}; run `folkring cluster start`, or name a cluster with --directory or --endpoint",
            self.path.display()
        );
        Ok(())
    }
}
