# Collection stopped making progress

**Found by** independent testers (models), on collection.

| Symptom | Cause | Fix |
|---|---|---|
| A backlog of 1,000 objects stopped collection for good, if a delete took 8 ms for each key | A bulk delete had the timeout of a small request, and each round repeated the same batch | The timeout grows by 50 ms for each key |
| After a backward step of the store's clock, a dead reader's lease stayed for the length of the step | Only a lease that was overdue on that clock could expire | A lease whose time is a lifetime ahead expires once a writer has seen it unchanged for its lifetime |
| `gc` could not free a full directory | Each round first stores a probe, to read the store's time | If that fails, `gc` continues with a time at which nothing expires |

**Cost.** A bulk delete of 1,000 keys that gets no reply fails after 56 s instead of 6. In a full store, `gc` first retries for 30 s.

**Test.** `tests/e2e/test_collection_progress.py`.
