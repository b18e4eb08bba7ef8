# A command failed in an outage at its first request

**Found by** an independent tester (a model), on the backup commands.

**Symptom.** `import`, `copy` and `restore` exited with 1 in an outage of 12 s, against a documented 30 s.

**Cause.** The first request to each volume failed fast, to report a wrong endpoint. The manual was first changed to say so.

**Fix.** That request waits like the others, except for `status`, `list`, `history` and `snapshot list`. A refusal still fails at once.

**Cost.** The other commands report a wrong endpoint after 45 s, the timeout of an open, instead of 4 to 6 s.

**Test.** `test_commands_wait_through_an_outage`, which also has outages during a copy's transfer.
