//! Repeats a copy into a target whose record has an arbitrary payload.
#![no_main]
#![allow(dead_code)]

#[path = "../../crates/pailfs-vfs/tests/recovery/bucket.rs"]
mod bucket;
#[path = "../../crates/pailfs-vfs/tests/recovery/commands.rs"]
mod commands;
#[path = "../../crates/pailfs-vfs/tests/recovery/foreign_input.rs"]
mod foreign_input;

fn write_seed() {
    let path = format!("{}/corpus/copy_record/sample", env!("CARGO_MANIFEST_DIR"));
    let payload = foreign_input::get_sample_copy_record();
    std::fs::write(path, payload).expect("the corpus directory exists");
}

libfuzzer_sys::fuzz_target!(init: write_seed(), |payload: &[u8]| {
    foreign_input::check_copy_record(payload);
});
