//! Generates and compiles the glue of each `bridge.rs`, which needs no header of DuckDB.
//!
//! Most C++ files include the header of `src/bridge.rs`. A change of `src/MODULE/bridge.rs` affects
//! only the files that include its own header.

fn main() {
    let bridges = glob::glob("src/**/bridge.rs").expect("the pattern is valid");
    let bridges = bridges.map(|path| path.expect("the source directory is readable"));
    cxx_build::bridges(bridges).include("cpp").std("c++17").compile("pailfs-bridge");
    println!("cargo::rerun-if-changed=src");
    println!("cargo::rerun-if-changed=cpp/host.hpp");
    println!("cargo::rerun-if-changed=cpp/adapter/close_host.hpp");
    println!("cargo::rerun-if-changed=cpp/reuse/reuse_host.hpp");
    println!("cargo::rerun-if-changed=cpp/reuse/worker_host.hpp");
    println!("cargo::rerun-if-changed=cpp/tuning/read_ahead_host.hpp");
}
