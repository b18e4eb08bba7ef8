# A close cancels the upload of an inline object

**Found by** a run of the suite with random thread stalls: a volume had no log object after two small imports.

**Symptom.** After a clean close, the last small commit could exist only inside the manifest and its restore point. No data was lost, but the next
writer copied that commit again, and the cancelled PUT could land after the process had exited.

**Cause.** A small commit returns once the manifest carries its log object, whose own upload continues. The close cancelled it.
Delaying that PUT by 700 ms reproduced it in the first run.

**Fix.** The close waits for those uploads, concurrently with the PUT of its restore point.

**Cost.** A close takes up to 2 s longer while the store holds such an upload.

**Test.** `close_waits_for_a_slow_upload_of_an_inline_object_and_not_for_a_blocked_one` in `crates/pailfs-engine/tests/writer_requests.rs`.
