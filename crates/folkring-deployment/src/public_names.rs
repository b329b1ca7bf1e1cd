//! The names under which clients and load balancers reach the gateways. `docs/deployment.md` is the manual.

use anyhow::{Context, Result, ensure};
use folkring_host::addresses::parse_loopback_address;
use folkring_host::bundle::ClusterConfig;
use http::Uri;
use rustls::pki_types::ServerName;

/// Every handshake between nodes carries all of them.
const MAX_TLS_NAME_COUNT: usize = 32;

/// A change of a cluster's public names. `None` keeps the present value, and an empty string removes it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PublicNames {
    pub public_endpoint: Option<String>,
    pub tls_names: Option<Vec<String>>,
}

impl PublicNames {
    pub fn apply_to(&self, config: &mut ClusterConfig) -> Result<()> {
        if let Some(url) = &self.public_endpoint {
            config.public_endpoint = (!url.is_empty()).then(|| parse_public_endpoint(url)).transpose()?;
        }
        if let Some(names) = &self.tls_names {
            let names = Vec::from_iter(names.iter().filter(|name| !name.is_empty()));
            ensure!(
                names.len() <= MAX_TLS_NAME_COUNT,
                "--tls-name has {} names; the limit is {MAX_TLS_NAME_COUNT}",
                names.len()
            );
            config.tls_names = names.into_iter().map(|name| parse_tls_name(name)).collect::<Result<_>>()?;
        }
        Ok(())
    }
}

/// The names that every gateway's certificate has. A balancer that forwards TCP needs the endpoint's host among them.
pub(crate) fn list_shared_names(config: &ClusterConfig) -> Vec<String> {
    let endpoint = config.public_endpoint.as_ref().and_then(|url| url.parse::<Uri>().ok());
    let mut names = config.tls_names.clone();
    names.extend(endpoint.as_ref().and_then(get_host).map(str::to_owned));
    names.sort_unstable();
    names.dedup();
    names
}

fn get_host(uri: &Uri) -> Option<&str> {
    uri.host().map(|host| host.trim_matches(['[', ']']))
}

fn parse_tls_name(name: &str) -> Result<String> {
    let name = name.to_lowercase();
    ensure!(ServerName::try_from(name.as_str()).is_ok(), "{name:?} is neither a host name nor an IP address");
    // Each machine could otherwise authenticate as that one.
    ensure!(
        folkring_api::parse_machine_name(name.trim_end_matches('.')).is_none(),
        "{name:?} is reserved for the certificate of one machine"
    );
    Ok(name)
}

fn parse_public_endpoint(url: &str) -> Result<String> {
    let parse_url = || {
        let endpoint = url.trim_end_matches('/').to_lowercase();
        let uri: Uri = endpoint.parse()?;
        let (scheme, host) = uri.scheme_str().zip(uri.host()).context("expected https://HOST[:PORT]")?;
        let port = uri.port_u16().filter(|&port| port > 0).map(|port| format!(":{port}")).unwrap_or_default();
        ensure!(
            endpoint == format!("{scheme}://{host}{port}"),
            "expected https://HOST[:PORT], without a path"
        );
        let is_loopback = parse_loopback_address(&parse_tls_name(get_host(&uri).unwrap_or(host))?).is_some();
        ensure!(
            scheme == "https" || (scheme == "http" && is_loopback),
            "clients send tokens only to https://, or to http:// on loopback"
        );
        Ok(endpoint)
    };
    parse_url().with_context(|| format!("invalid --public-endpoint {url:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apply_names(config: &mut ClusterConfig, url: Option<&str>, names: Option<&[&str]>) -> Result<()> {
        let tls_names = names.map(|names| names.iter().map(ToString::to_string).collect());
        PublicNames { public_endpoint: url.map(Into::into), tls_names }.apply_to(config)
    }

    #[test]
    fn shared_names_include_the_host_of_the_endpoint_until_it_is_removed() {
        let config = &mut ClusterConfig::default();
        apply_names(config, Some("HTTPS://[2001:db8::1]:8443/"), Some(&["Gateway.example"])).unwrap();
        assert_eq!(config.public_endpoint.as_deref(), Some("https://[2001:db8::1]:8443"));
        assert_eq!(list_shared_names(config), ["2001:db8::1", "gateway.example"]);
        apply_names(config, Some(""), None).unwrap();
        assert_eq!((&config.public_endpoint, list_shared_names(config).len()), (&None, 1));
        apply_names(config, Some("http://localhost:8080"), Some(&[""])).unwrap();
        assert_eq!(list_shared_names(config), ["localhost"]);
    }

    #[test]
    fn names_the_invalid_value() {
        let config = &mut ClusterConfig::default();
        for url in [
            "a.example",
            "http://a.example",
            "https://a.example/folkring",
            "https://a.example?x=1",
            "https://user@a.example",
            "https://a.example:0",
            "https://a.example:70000",
            "https://machine-1.folkring.internal",
        ] {
            assert!(apply_names(config, Some(url), None).unwrap_err().to_string().contains(url));
        }
        for name in ["*.example", "https://a.example", "a.example:443", "machine-7.folkring.internal"] {
            assert!(apply_names(config, None, Some(&[name])).unwrap_err().to_string().contains(name));
        }
        assert!(apply_names(config, None, Some(&["a.example"; 33])).is_err());
    }
}
