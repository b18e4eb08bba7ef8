# `executemany` hung for a long non-ASCII name

**Found by** a developer (a model), by reading.

**Symptom.** Each non-ASCII letter of an unquoted table name doubled the time before the first row. 23 letters took about a second.

**Cause.** The regular expression for a name had two alternatives that both match such a letter, and it backtracked through all combinations.

**Fix.** The repetition is possessive. One character class up to U+10FFFF also worked, but added 17 ms to the import.

**Test.** `test_long_non_ascii_name_causes_no_exponential_backtracking`.
