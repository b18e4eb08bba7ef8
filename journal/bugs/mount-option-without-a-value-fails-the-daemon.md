# A mount option without its value was reported as a failed daemon

**Found by** an independent tester (a model).

**Symptom.** `mount_options '--cache-size'` gave `daemon failed` instead of `invalid argument`.

**Cause.** The launcher recognized only two of the argument parser's errors.

**Fix.** It also recognizes a missing value, a value of a flag, and a missing required option.

**Test.** `test_wrong_option_is_an_invalid_argument`.
