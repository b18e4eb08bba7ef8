# A windowed quantile used another order than its aggregate

**Finder:** an independent tester (a model), on SQL. A developer (a model) found the second symptom. A local file does the same.

**Symptom:** `median(transit) OVER (... ROWS 2 PRECEDING)` put 1 day above 30 hours. Over 100 preceding rows, `quantile_disc(id, -0.2)` returned
the quantile 0.2.

**Cause:** DuckDB chooses between a sort tree, which normalizes neither an interval nor a `TIMETZ`, and a skip list, which has no descending order.

**Fix:** `windowed_quantiles.cpp` selects the tree for both, and builds it from a normalized copy of those types.

**Failed attempts:** the skip list for all intervals broke their negative quantiles. A tester (a model) then showed that it returns an equal
interval from outside the frame, such as a month for 30 days, and that aggregating each frame of a negative quantile runs out of memory.

**Rejected:** normalizing the argument would return 30 days as a month.

**Cost:** a long frame now needs a tree of its whole partition, and a copy of the values while that is built. In a tester's runs on a busy
machine, a median over 100 preceding intervals ran out of 200 MB for 3 million rows. For 12 million rows in 700 MB it took 38 to 47 s instead
of 5 to 6 s. That stays, since the skip list's wrong interval is worse.

**Test:** `tests/extension/test_windowed_quantiles.py`.
