//! Generates the gRPC stubs, the JSON mapping and the reflection descriptor from the schema, without `protoc`.

use std::path::PathBuf;

use prost::Message;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    let descriptors = protox::compile(["folkring/v1/clearing_house.proto"], ["proto"])?;
    let encoded_descriptors = descriptors.encode_to_vec();
    let output_directory = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(output_directory.join("descriptors.bin"), &encoded_descriptors)?;

    tonic_prost_build::configure()
        .compile_well_known_types(true)
        .extern_path(".google.protobuf.Timestamp", "crate::Timestamp")
        .bytes(".folkring.v1.FeedFrame.columns")
        .bytes(".folkring.v1.SnapshotChunk.columns")
        // Nine in ten results are rejections, which carry neither field.
        .boxed(".folkring.v1.WriteResult.offer")
        .boxed(".folkring.v1.WriteResult.receipt")
        .btree_map(".")
        .compile_fds(descriptors)?;

    pbjson_build::Builder::new()
        .register_descriptors(&encoded_descriptors)?
        .extern_path(".google.protobuf.Timestamp", "crate::Timestamp")
        .btree_map(["."])
        .preserve_proto_field_names()
        .emit_fields()
        .build(&[".folkring.v1"])?;
    Ok(())
}
