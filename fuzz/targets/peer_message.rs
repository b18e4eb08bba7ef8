//! Fuzzes the decoders of the shared cache: the path of a request, and a member's record and key.
#![no_main]

use pailfs_peer::protocol::Request;
use pailfs_peer::record::MemberRecord;

fn write_seeds() {
    let address = ([10, 0, 0, 1], 7400).into();
    let record = MemberRecord { address, is_owner: true, lifetime_seconds: 900 };
    let paths = [
        Request::Probe,
        Request::GetValue([7; 16]),
        Request::GetCompressedValue([7; 16]),
        Request::Preload(7),
        Request::Notice(7),
    ]
    .map(|r| r.format_path().into_bytes());
    for (index, seed) in
        paths.into_iter().chain([record.encode(), record.format_name().into()]).enumerate()
    {
        let path = format!("{}/corpus/peer_message/sample-{index}", env!("CARGO_MANIFEST_DIR"));
        std::fs::write(path, seed).expect("the corpus directory exists");
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |bytes: &[u8]| {
    if let Ok(path) = str::from_utf8(bytes)
        && let Some(request) = Request::parse_path(path)
    {
        assert_eq!(request.format_path(), path.to_ascii_lowercase());
    }
    if let Some(record) = str::from_utf8(bytes).ok().and_then(MemberRecord::parse_name) {
        assert_eq!(MemberRecord::parse_name(&record.format_name()), Some(record));
    }
    if let Some(record) = MemberRecord::decode(bytes) {
        assert_eq!(MemberRecord::decode(&record.encode()), Some(record));
    }
});
