//! Generates the etcd client without `protoc`, which the `etcd-client` crate would require.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=src/etcd/api.proto");
    let descriptors = protox::compile(["api.proto"], ["src/etcd"])?;
    Ok(tonic_prost_build::configure().build_server(false).compile_fds(descriptors)?)
}
