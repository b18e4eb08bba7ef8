# Versions exceed 2^53, and unrelated volumes share numbers (open)

**Found by** the developer (a model) of [the series of versions](../copy-versions.md), as its limits.

**Symptom.** After 4,500 to 9,000 branches at one URL, or about 80 promotions of one volume, JavaScript rounds a version. And a reader accepts another volume's version as `min_version` if it has had that number too.

**Why both stay.** They compete for 53 bits. A version is one integer, so a reader cannot tell two volumes' equal numbers apart, and two ordinary volumes both count from 1.
A volume at a reused URL must exceed its predecessor's versions, or a late request would look like a later commit. It also needs a series of its own, or it would accept its predecessor's versions. So the 9,007 series below 2^53 are used up in order.
Shorter series leave no room for the 10^10 versions that a lost manifest skips. Smaller random steps let more promotions fit, and make two promoted replicas overlap that much more often.

**Rejected.** Refusing the branch or the promotion. Python and SQL hold such versions exactly, and a promotion must work in a disaster.

**Test.** `test_reader_refuses_a_version_of_an_unrelated_volume` and `test_branch_at_a_reused_url_has_versions_that_a_double_holds` are the expected failures.
