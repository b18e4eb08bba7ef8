# A URL with a pasted quotation mark or comma created a volume

**Found by** an independent tester (a model).

**Symptom.** A writer whose URL ended with `"` or `,` opened a new, empty volume beside the intended one.

**Cause.** A prefix is literal text, and only a leading quotation mark was refused.

**Fix.** No volume is created under a name that ends with a comma, a semicolon, or a quotation mark or bracket that the name does not open. The error of a missing volume names
that character too. The parser still accepts it, so an existing volume opens.

**Cost.** A new volume, or the target of a first copy, cannot have a name such as `james'`.

**Test.** `test_trailing_delimiter_creates_no_volume` in `tests/e2e/test_urls.py`.
