# A cached value had other settings than its key

**Finder:** an independent tester (a model).

**Symptom:** one `SET GLOBAL TimeZone` beside a repeated aggregate left the daily counts of the earlier zone, for every later query. A
`SET default_null_order` beside a short query left a plan with that order after the `RESET`.

**Cause:** a template's key read the settings before the binder did, and a partial's key after it. Another connection can change a global
setting in between. The cache of parsed statements had the same interval.

**Fix:** each reads DuckDB's version of the global settings before its first step, and stores nothing if that differs after its last one. An
aggregate then reuses no partial either. Comparing the values would miss a `SET` that a `RESET` has undone.

**Wrong guess:** `list_sort` did not share the fault of the partials, in the test that shows it for `TimeZone`. The test never hit the parser's
interval on the old code, so that part of the fix rests on reading.

**Cost:** an aggregate that runs during any global `SET`, even of the same value, scans its whole window or records nothing. With all
fixes of reuse, a template's hit took 0.98 and 1.03 times the CPU time of `c98c3b9c`, and a sliding aggregate 1.02 and 1.08 times. Each is the median
of 80 alternating batches on one core of a loaded machine. The `tenants` and `sliding` benchmarks were not run.

**Tests:** `test_global_setting_can_change_between_the_binding_and_the_scan`, `test_global_setting_can_change_during_planning`, and
`_check_global_setting` of the differential test.
