# A key with a huge counter made `restore` store an invalid manifest

**Found by** the property test of listed keys.

**Symptom.** The manifest was lost, and an object's key had a version near 2^63. `restore` exited with 0, and its manifest did not decode.

**Cause.** The replacement of a lost manifest, and the tombstone of one, skip beyond the highest counter in any record, without a limit.

**Fix.** Both refuse a counter above 2^62, and name it.

**Test.** `any_number_in_a_listed_key_can_be_a_boundary_value`.
