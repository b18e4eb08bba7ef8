# A volume was created below an unreadable one

**Found by** an independent tester (a model), on the backup commands.

**Symptom.** Credentials that cannot read a volume's manifest created another volume below it.

**Cause.** The check took a refusal for the absence of a volume.

**Fix.** After a refusal, it lists that prefix's log objects.

**Limit.** The documented policy allows neither request. Every reply is then the same with and without an outer volume, so refusing one
means refusing all. For such credentials the manual's statement was the mistake. The outer volume's `gc` and `delete` spare the inner one.

**Cost.** One listing for each unreadable ancestor, when a volume is created.

**Test.** `test_volume_below_an_unreadable_one_is_refused_or_unharmed`.
