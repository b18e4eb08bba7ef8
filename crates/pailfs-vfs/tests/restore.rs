//! A restore whose indexes have many tables, none of which stays in the cache, and a repair.

#[path = "../../pailfs-engine/tests/common/mod.rs"]
mod common;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use common::MemoryBackend;
use pailfs_engine::{Options, Snapshot, Writer};
use pailfs_vfs::transfer::{Progress, Recovery, RepairOutcome, RestoreSource};
use pailfs_vfs::{Grid, WritableDirectory, WritableFile};

const CHUNK_COUNT: u64 = 300;

struct NoProgress;

impl Progress for NoProgress {
    fn set_total_bytes(&self, _: u64) {}
    fn add_completed_bytes(&self, _: u64) {}
}

async fn fill_chunk(file: &WritableFile, index: u64, value: u8) -> pailfs_vfs::Result<()> {
    let range = Grid::default().get_chunk_range(index);
    file.write_at(range.start, vec![value; (range.end - range.start) as usize].into()).await
}

#[tokio::test(start_paused = true)]
async fn restores_changes_and_holes_across_many_tables() {
    let backend = Arc::<MemoryBackend>::default();
    let options = Options {
        memory_limit: 0,
        table_entry_count: 4,
        max_inline_entries: 0,
        ..Options::default()
    };
    let connect_volume = || backend.connect_with_options(options.clone());
    let directory = WritableDirectory::open(&connect_volume()).await.unwrap();
    let file = directory.create_file("data").unwrap();
    for index in (0..CHUNK_COUNT).filter(|index| index % 7 != 3) {
        fill_chunk(&file, index, index as u8 | 1).await.unwrap();
    }
    file.sync().await.unwrap();
    let snapshot = directory.get_writer().get_snapshot();
    let expected = file.read_at(0, usize::MAX).await.unwrap().concat();
    for index in (0..CHUNK_COUNT + 20).step_by(2) {
        fill_chunk(&file, index, 2).await.unwrap();
    }
    file.sync().await.unwrap();

    *backend.get_delay.lock() = Duration::from_millis(100);
    let source = RestoreSource::new(snapshot.clone()).unwrap();
    let writer = Writer::open(&connect_volume()).await.unwrap();
    let copied_bytes = source.restore_files(&writer, &NoProgress).await.unwrap();
    assert!(copied_bytes < expected.len() as u64 / 2, "equal chunks were copied");
    let version = writer.get_snapshot().get_manifest().sync_version;
    let source = RestoreSource::new(snapshot).unwrap();
    assert_eq!(source.restore_files(&writer, &NoProgress).await.unwrap(), 0);
    assert_eq!(writer.get_snapshot().get_manifest().sync_version, version);

    let directory = WritableDirectory::open(&connect_volume()).await.unwrap();
    let file = directory.open_file(file.get_record().id).unwrap();
    assert!(file.read_at(0, usize::MAX).await.unwrap().concat() == expected);
    // The chunks past the restored end must not reappear.
    file.set_size(2 * expected.len() as u64).await.unwrap();
    let extension = file.read_at(expected.len() as u64, usize::MAX).await.unwrap().concat();
    assert!(extension == vec![0; expected.len()]);
}

#[tokio::test(start_paused = true)]
async fn reads_only_the_shared_tables_that_have_changed_keys() {
    let backend = Arc::<MemoryBackend>::default();
    let options = Options { table_entry_count: 100, max_inline_entries: 8, ..Options::default() };
    let connect_volume = || backend.connect_with_options(options.clone());
    let directory = WritableDirectory::open(&connect_volume()).await.unwrap();
    let file = directory.create_file("data").unwrap();
    let get_offset = |index| Grid::default().get_chunk_range(index).start;
    let write_byte = async |index, value: u8| {
        file.write_at(get_offset(index), vec![value].into()).await.unwrap();
    };
    for index in (0..1000).filter(|index| *index != 150) {
        write_byte(index, 1).await;
    }
    file.sync().await.unwrap();
    write_byte(120, 2).await;
    file.sync().await.unwrap();
    let manifest = directory.get_writer().get_snapshot().get_manifest().clone();
    for index in [110, 120, 150] {
        write_byte(index, 3).await;
    }
    file.set_size(get_offset(990)).await.unwrap();
    write_byte(995, 3).await;
    file.sync().await.unwrap();

    // Only the second and the last table have a key that differs.
    let tables = &manifest.chunks.layers[0].tables;
    let mut unneeded_objects = Vec::new();
    for table in tables[..1].iter().chain(&tables[2..9]) {
        let key = table.object_id.format_key(manifest.volume_id);
        unneeded_objects.push(backend.objects.lock().remove_entry(&key).unwrap());
    }
    let volume = connect_volume();
    let writer = Writer::open(&volume).await.unwrap();
    let source = RestoreSource::new(Snapshot::new_unprotected(&volume, manifest)).unwrap();
    assert_eq!(source.restore_files(&writer, &NoProgress).await.unwrap(), 2 + 10);
    backend.objects.lock().extend(unneeded_objects);

    let directory = WritableDirectory::open(&connect_volume()).await.unwrap();
    let file = directory.open_file(file.get_record().id).unwrap();
    for index in 0..1000 {
        let expected = match index {
            120 => 2,
            150 => 0,
            _ => 1,
        };
        let content = file.read_at(get_offset(index), 1).await.unwrap().concat();
        assert_eq!(content, [expected], "chunk {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn repair_finds_a_volume_after_an_empty_first_page() {
    let backend = Arc::<MemoryBackend>::default();
    let connect_volume = || backend.connect_with_options(Options::default());
    Writer::open(&connect_volume()).await.unwrap().wait_for_lease().await.unwrap();
    backend.objects.lock().remove("manifest");
    backend.has_empty_first_page.store(true, Relaxed);
    let report = Recovery::new(&connect_volume()).repair_volume(false, &NoProgress).await.unwrap();
    assert!(matches!(report.outcome, RepairOutcome::ManifestLost { .. }));
}
