# A step of the wall clock stopped a writer mount's clients for 5 s

**Found by** an independent tester (a model), as a regression of [this fix](restored-machine-answers-with-old-data.md).

**Symptom.** After a forward step of 30 s, the clients stayed stopped until the writer's next periodic poll.

**Cause.** The step revokes the writer's confirmation. A statement of the extension then requests a new one, but a stopped client requests nothing.

**Fix.** A mount with an open database polls at once if its confirmation has under 2 s left. Without a step or a fault, the periodic polls keep it above that.

**Cost.** The clients are still stopped for that one request and up to 0.2 s, since the step can be a real pause.

**Test.** `test_writer_mount_polls_at_once_for_its_stopped_clients`.
