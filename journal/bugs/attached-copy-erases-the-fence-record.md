# A process that had attached a copy of its volume fenced its successor

**Finder:** an independent tester (a model).

**Symptom:** a writer's process attached a copy of the volume's objects as a writer. After a takeover of the original, it fenced its
successor through another name of the endpoint, without `takeover=true`.

**Cause:** the copy's manifest recorded the original's writer as replaced, so the process erased
[its record of that writer](other-endpoint-name-took-a-volume-back.md).

**Fix:** only a replacement at the writer's own address erases that record. One at another address, which can be a copy's, counts only
for that address's URL.

**Failed attempt:** if it counted only for that address, a process that had replaced its own writer through a second name of the
endpoint was refused through a third.

**Cost:** each such replacement keeps one small record until the process ends.

**Second trigger:** a copy with the same bucket name and prefix in another store still hid the record, because the exemption was keyed by URL.

**Second fix:** the record of a replacement now holds the id of the writer that made it. The daemon exempts the replaced writer only in a
manifest that records that id, which the original never does. Each later open at the URL renews the id. The socket protocol has a new version.

**Rejected:** a key by endpoint is the failed attempt above. Exempting a writer once its successor has left the manifest's 16 records would
keep the bug for 16 takeovers, so such an attach needs `takeover=true`.

**Test:** `test_fenced_process_fences_no_successor_after_it_opens_a_clone`, `..._a_copy_in_another_store` and
`test_own_takeover_through_another_endpoint_name_outlasts_its_record` in `tests/extension/test_standby_restarts.py`.

**Third trigger:** two AWS profiles selected the two stores. An address had only the `AWS_ENDPOINT_URL` variables, so the copy had the
original's address and erased the record. The process then fenced its successor with the unchanged `ATTACH`.

**Third fix:** an address also has the profile, the configuration file, and Azure's account and endpoint. It has no keys, which rotate. A
store that is swapped behind unchanged variables is still not recognized. The test is `..._a_copy_through_a_profile`.

**Fourth trigger:** a credentials file can name an endpoint too, so its variable is now part of an address. Two values of `HOME` have the same
effect, and so has a change of DNS or of the profile's file.

**Fourth fix:** a replacement at the writer's own address no longer erases its record either. It exempts that writer unless the manifest
shows another writer in the replacement's epoch. The socket protocol has a new version. The test is
`..._after_its_profile_has_led_to_a_copy`.

**Fifth trigger:** after 17 takeovers of the original, its manifest no longer listed that epoch, and the replacement counted without a proof.

**Fifth fix:** no later writer of the process counts without a proof. Before the fence, the daemon looks each one up as a repeated `copy` does
for its ancestry: in the 256 writers of a manifest of format 3, the writer log, and the restore points. Each open at the URL renews the writer
that is looked up, so it is usually in the manifest, and no request is needed. This also ends the refusal of a process that had replaced its own
writer through another name of the endpoint. The socket protocol has a new version. The tests are the case `18` of the fourth fix's test, and
those with `outlasts` or `remembers` in their names.

**Not chosen:** the daemon's resolved endpoint as a part of the address. It would have missed a change of DNS.

**Cost:** on a volume of format 1 or 2, a process that has replaced its own writer needs `takeover=true` once over 16 other writers have
opened since its last open, unless a restore point shows that open. So can one whose volume has lost its manifest.

**Limit:** a process that has over 16 unclosed writers of one volume forgets those that it replaced over 16 epochs ago, because each open renews
a record for each. If such a replacement was in a copy, the process can still fence the original's writer. The expected failure is in `tests/known_issues/test_fencing.py`.
