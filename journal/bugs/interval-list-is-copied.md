# The rewrite of `list_unique` copied its argument

**Finder:** an independent tester (a model), on the extension. It came with [the fix for intervals](lists-misjudge-intervals.md).

**Symptom:** `list_unique`, `list_distinct` and `list_intersect` of a subquery's intervals failed in an outer join's condition, with
"Cannot copy BoundSubqueryExpression". A volatile argument, such as one with `nextval`, was evaluated several times.

**Cause:** the internal function got a copy of the first list as its second argument.

**Fix:** no argument is copied. That function has one argument, and a second one intersects two lists. No attempt failed.

**Cost:** none measured.

**Test:** `tests/extension/test_interval_functions.py`.
