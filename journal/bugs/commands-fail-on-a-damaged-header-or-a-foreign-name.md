# Commands failed on a damaged header or a foreign name

**Found by** an independent tester (a model), on the backup commands.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `restore` refused a manifest whose header was zeroed | Format 0 counted as a later format | A format of 0, or above 255, is damage | `test_manifest_with_a_damaged_header_is_replaced` |
| On Azure, a blob named `notes//a.txt` failed `gc`, `list` and `delete` | `object_store` fails a page for one invalid path | `azure_listing.rs` parses the reply | That file's tests |
| An endpoint that includes the bucket gave "the volume does not exist" | The store answers as for a missing key | The error names that possibility | `test_endpoint_with_the_bucket_is_named` |

**Cost.** None.
