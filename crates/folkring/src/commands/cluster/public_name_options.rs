//! The options for a cluster behind a load balancer.

use folkring_deployment::PublicNames;

#[derive(clap::Args)]
pub struct PublicNameOptions {
    /// The URL of a load balancer, on which clients stay; an empty value removes it
    #[arg(long, value_name = "URL")]
    public_endpoint: Option<String>,
    /// A further name for every gateway's certificate; repeat it for several, and an empty value removes all
    #[arg(long = "tls-name", value_name = "NAME", value_delimiter = ',')]
    tls_names: Option<Vec<String>>,
}

impl PublicNameOptions {
    pub fn build_change(&self) -> PublicNames {
        PublicNames { public_endpoint: self.public_endpoint.clone(), tls_names: self.tls_names.clone() }
    }
}
