//! Lets the S3 client connect although a name lookup takes longer than its connect timeout.

use std::sync::Arc;

use object_store::ClientOptions;
use object_store::aws::AmazonS3Builder;
use object_store::client::{DnsFuture, DnsResolver};
use rand::seq::SliceRandom;

/// The library's retry finds the result of the lookup that its first attempt started.
#[derive(Debug)]
struct CachingResolver;

impl DnsResolver for CachingResolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let host = host.to_owned();
        Box::pin(async move {
            let mut addresses = folkring_tcp::resolve_host(&host).await?;
            // As the library's own resolver does, to spread the load.
            addresses.shuffle(&mut rand::rng());
            Ok(addresses)
        })
    }
}

/// `AmazonS3Builder::from_env` with that resolver. Setting it afterwards would discard the environment's client options.
pub(super) fn create_bucket_builder() -> AmazonS3Builder {
    let options = ClientOptions::new().with_dns_resolver(Arc::new(CachingResolver));
    let settings = std::env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str().filter(|name| name.starts_with("AWS_"))?;
        Some((name.to_ascii_lowercase().parse().ok()?, value.into_string().ok()?))
    });
    settings.fold(AmazonS3Builder::new().with_client_options(options), |builder, (key, value)| {
        builder.with_config(key, value)
    })
}
