//! Fuzzes the decoder that `PAILFS_FUZZ_DECODER` names, starting from its valid samples.
#![no_main]

#[path = "../../crates/pailfs-vfs/tests/decoders/checks.rs"]
mod checks;
#[path = "../../crates/pailfs-vfs/tests/decoders/samples.rs"]
mod samples;

use std::sync::LazyLock;
use std::{env, fs};

static SAMPLES: LazyLock<Vec<samples::Sample>> = LazyLock::new(|| {
    let name = env::var("PAILFS_FUZZ_DECODER").expect("PAILFS_FUZZ_DECODER is set");
    let samples: Vec<_> = samples::list_samples().into_iter().filter(|s| s.0 == name).collect();
    assert!(!samples.is_empty(), "there is no decoder named {name:?}");
    samples
});

fn write_seeds() {
    for (index, (name, _, payload)) in SAMPLES.iter().enumerate() {
        let path = format!("{}/corpus/{name}/sample-{index}", env!("CARGO_MANIFEST_DIR"));
        fs::write(path, payload).expect("the corpus directory exists");
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |payload: &[u8]| {
    SAMPLES[0].1(payload);
});
