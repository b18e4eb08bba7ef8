# `pailfs list` omitted a directory with a control character

**Found by** an independent tester (a model).

**Symptom.** The listing of its parent lacked `file:///volumes/a%0Ab`. It also showed `file:///volumes/a%2520b` as `a%20b`, which names the directory `a b`.

**Cause.** A directory is percent-decoded, and a listing returns the decoded names as keys. No key can have a control character.

**Fix.** Such a volume is not created, as in a bucket. An existing one still opens, and [is listed](listed-url-selects-another-volume.md). A listed name that would be decoded is now escaped.

**Open.** A directory that is not UTF-8 is not listed, and a `?` is listed unescaped, which SQL reads as the start of options.

**Test.** `test_listing_of_a_directory_has_the_url_of_each_volume`.
