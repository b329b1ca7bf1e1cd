//! The layout of a cluster's directory.

use std::path::PathBuf;

use anyhow::Result;

use crate::files::read_text;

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
        Self { path: path.into() }
    }

    pub fn admin_token_file(&self) -> PathBuf {
        self.path.join("admin.token")
    }

    pub fn ca_certificate_file(&self) -> PathBuf {
        self.path.join("ca.pem")
    }

    pub fn read_endpoints(&self) -> Result<Vec<String>> {
        Ok(read_text(&self.path.join("endpoints"))?.lines().map(str::to_owned).collect())
    }
}
