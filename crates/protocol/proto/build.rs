//! Compiles the protocol in Rust, so that building needs no `protoc`.

use std::{env, error::Error, fs, path::Path};

use prost::Message;

const PROTOS: [&str; 2] = ["tollgate/v1/tollgate.proto", "tollgate/v1/feed.proto"];

fn main() -> Result<(), Box<dyn Error>> {
    PROTOS.iter().for_each(|proto| println!("cargo::rerun-if-changed={proto}"));
    let descriptors = protox::compile(PROTOS, ["."])?;
    fs::write(Path::new(&env::var("OUT_DIR")?).join("descriptors.bin"), descriptors.encode_to_vec())?;
    tonic_prost_build::configure().bytes(".").compile_fds(descriptors)?;
    Ok(())
}
