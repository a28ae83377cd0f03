//! Compiles the protocol in Rust, so that building needs no `protoc`.

use std::{env, error::Error, fs, path::Path};

use prost::Message;

const PROTO: &str = "tollgate/v1/tollgate.proto";

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={PROTO}");
    let descriptors = protox::compile([PROTO], ["."])?;
    fs::write(Path::new(&env::var("OUT_DIR")?).join("descriptors.bin"), descriptors.encode_to_vec())?;
    tonic_prost_build::configure().bytes(".").compile_fds(descriptors)?;
    Ok(())
}
