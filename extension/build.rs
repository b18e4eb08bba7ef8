//! Generates and compiles the glue of `src/bridge.rs`, which needs no header of DuckDB.

fn main() {
    cxx_build::bridge("src/bridge.rs").include("cpp").std("c++17").compile("pailfs-bridge");
    println!("cargo::rerun-if-changed=src/bridge.rs");
    println!("cargo::rerun-if-changed=cpp/host.hpp");
}
