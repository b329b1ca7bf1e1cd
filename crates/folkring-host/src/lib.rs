//! What gateways, nodes and the operator's commands share: the node transport with its TLS, tokens, a machine's files,
//! and direct requests to nodes.
//!
//! `folkring-frontend`, `folkring-node` and `folkring-deployment` build on this crate, which knows none of them.

pub mod addresses;
pub mod bundle;
pub mod fault;
pub mod files;
pub mod host_usage;
pub mod installation;
pub mod machine;
pub mod operator;
pub mod process_usage;
pub mod readiness;
pub mod restart_lease;
pub mod status;
pub mod stop_record;
pub mod tls;
pub mod token;
pub mod transport;
