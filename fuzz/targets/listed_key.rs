//! Runs the commands on a volume that has an object with an arbitrary key.
#![no_main]
#![allow(dead_code)]

#[path = "../../crates/pailfs-vfs/tests/recovery/bucket.rs"]
mod bucket;
#[path = "../../crates/pailfs-vfs/tests/recovery/commands.rs"]
mod commands;
#[path = "../../crates/pailfs-vfs/tests/recovery/foreign_input.rs"]
mod foreign_input;

fn write_seeds() {
    for (index, key) in foreign_input::list_sample_keys().into_iter().enumerate() {
        let path = format!("{}/corpus/listed_key/sample-{index}", env!("CARGO_MANIFEST_DIR"));
        std::fs::write(path, key).expect("the corpus directory exists");
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |key: &[u8]| {
    str::from_utf8(key).into_iter().for_each(foreign_input::check_listed_key);
});
