//! The options that every command accepts, before or after its name.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use folkring_client::{ClientOptions, CredentialSource};
use folkring_deployment::directory::{ClientAccess, ClusterDirectory};
use folkring_host::files::read_text;
use serde::Serialize;

use crate::display::print_line;

const DEFAULT_DIRECTORY: &str = ".folkring";

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Global options")]
pub struct Globals {
    /// The cluster's directory [default: .folkring]
    #[arg(long, global = true, env = "FOLKRING_DIRECTORY", value_name = "DIR")]
    pub directory: Option<PathBuf>,
    /// URL of a gateway; repeat the option or separate URLs with commas
    #[arg(
        long = "endpoint",
        global = true,
        env = "FOLKRING_ENDPOINT",
        value_name = "URL",
        value_delimiter = ','
    )]
    pub endpoints: Vec<String>,
    /// File that contains the access token [default: the admin token in the cluster's directory]
    #[arg(long, global = true, env = "FOLKRING_TOKEN_FILE", value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    /// PEM certificate of the authority that signed the gateways' certificates
    #[arg(long, global = true, env = "FOLKRING_CA_FILE", value_name = "FILE")]
    pub ca_file: Option<PathBuf>,
    /// Print one JSON object on standard output
    #[arg(long, global = true)]
    pub json: bool,
}

impl Globals {
    /// Whether the user named a cluster with `--directory` or `--endpoint`.
    pub fn is_cluster_named(&self) -> bool {
        self.directory.is_some() || !self.endpoints.is_empty()
    }

    pub fn get_cluster_directory(&self) -> ClusterDirectory {
        ClusterDirectory::new(self.directory.clone().unwrap_or_else(|| DEFAULT_DIRECTORY.into()))
    }

    /// The directory for a command that no gateway can execute, and that must not silently act on the default
    /// directory when the user named another cluster.
    pub fn require_cluster_directory(&self) -> Result<ClusterDirectory> {
        ensure!(
            self.uses_directory(),
            "this command needs the cluster's --directory; --endpoint is not enough"
        );
        Ok(self.get_cluster_directory())
    }

    fn uses_directory(&self) -> bool {
        self.directory.is_some() || self.endpoints.is_empty()
    }

    /// Resolves the options to endpoints, a token and a certificate authority. An explicit option overrides
    /// the cluster's directory. The default directory's admin token is never sent to an `--endpoint`,
    /// which may belong to another cluster.
    pub fn resolve_client_options(&self) -> Result<ClientOptions> {
        let directory = self.get_cluster_directory();
        let uses_directory = self.uses_directory();
        let endpoints =
            if self.endpoints.is_empty() { directory.read_endpoints()? } else { self.endpoints.clone() };
        let token_file = (self.token_file.clone())
            .or_else(|| uses_directory.then(|| directory.admin_token_file()))
            .context("--endpoint requires --token-file FILE; create a token with `folkring token create`")?;
        let ca_file = (self.ca_file.clone())
            .or_else(|| Some(directory.ca_certificate_file()).filter(|path| uses_directory && path.exists()));
        let mut options = ClientOptions::from_sources(
            endpoints,
            CredentialSource::File(token_file),
            ca_file.map(CredentialSource::File),
        );
        if self.endpoints.is_empty() {
            options.endpoint_source = Some(Arc::new(move || directory.read_endpoints().unwrap_or_default()));
        }
        Ok(options)
    }

    /// Like [`Self::resolve_client_options`], with the present contents of the files.
    pub fn resolve_access(&self) -> Result<ClientAccess> {
        let ClientOptions { endpoints, token, ca_certificate_pem, .. } = self.resolve_client_options()?;
        let read_source = |source| match source {
            CredentialSource::Text(text) => Ok(text),
            CredentialSource::File(path) => read_text(&path),
        };
        Ok(ClientAccess {
            endpoints,
            token: read_source(token)?.trim().to_owned(),
            ca_certificate_pem: ca_certificate_pem.map(read_source).transpose()?,
        })
    }

    /// Prints `result` as JSON under `--json`, and the text from `format_text` otherwise.
    pub fn print_result(&self, result: &impl Serialize, format_text: impl FnOnce() -> String) -> Result<()> {
        let text = if self.json { serde_json::to_string(result)? } else { format_text() };
        print_line(text.trim_end()).map(drop)
    }
}
