# A publish kept the damage of the parent

Found by an independent tester (a model). The store lost an object that a parent and its branch shared, and the branch was mended by `import --replace`.
The publish exited with 0, and the parent still referred to the lost object. If the branch had an earlier state instead, the parent's next `copy` dropped the lost commit from the backup.

**Cause.** A publish skipped each chunk with an equal hash, and did not look for damage, as `copy` and `import` do.

**Fix.** It compares the parent's index with a listing, copies the chunks of missing objects again, and records that it has replaced a damaged version.

**Cost.** A listing and a scan of the parent's index in each publish. After a publish over damage, the next `copy` of the parent needs `--replace`, even if the branch had every commit.

**Test.** `test_publish_replaces_an_object_that_the_parent_has_lost`.
