# An empty first page of a listing hid a volume

**Trigger.** The store answers a listing with an empty page and a continuation token, as S3 and Azure may.

**Symptom.** `repair` of a volume without a manifest and without stored versions reported that it does not exist. The search for an
enclosing volume whose manifest is unreadable had the same code.

**Fix.** Both follow the token to the first page that has objects.

**Cost.** One request for each empty page.

**Test.** `repair_finds_a_volume_after_an_empty_first_page`.
