# Collection overlooked records that protect data

**Found by** an independent tester (a model), on collection.

**Symptom.** `gc` deleted the objects of a named snapshot whose record had a damaged header, or that a listing lacked: on Azure for a
backslash in the name or the prefix, and on MinIO for U+FFFE in the name, or beside an object with the key `PREFIX/snapshots`. Such an
object also hid leases and restore points. One at `PREFIX` let a writer create a volume over one that had lost its manifest.

**Cause.** An object that did not look like a record counted as another program's, and every listing counted as complete.

**Fix.** Any object under a valid snapshot name that cannot be decoded stops collection, as does one that is listed and cannot be
read. A record under another key, as Azure lists it, protects. `snapshot create` confirms only a record that a listing shows.
`listing_checks.rs` tests the listings before a collection, a reset or a creation, by storing an object that they must show.

**Rejected.** A permanent object in each directory, which a listing must show: existing volumes have none. Refusing whenever an object
has a directory's name: some stores have one for each directory, so that only starts the test.

**Limit.** A record that is truncated to exactly a tombstone's size still counts as one.

**Cost.** A file such as `snapshots/README.txt` now stops collection. A round sends three more GETs and one listing, concurrently
with its others. A creation sends a PUT, a listing and a DELETE beside the store probe.

**Test.** `tests/e2e/test_untrusted_listings.py`, `tests/stores/test_azure_listings.py`, and
`test_damaged_snapshot_stops_collection_and_fails_the_health_check`.
