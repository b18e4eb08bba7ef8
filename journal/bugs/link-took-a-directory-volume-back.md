# A symbolic link took a directory volume back

**Found by** an independent tester (a model), from the source.

**Symptom.** A fenced process that attached a `file://` volume through another path fenced its successor without `takeover=true`.

**Cause.** The process remembered its fenced writers by the URL's text.

**Fix.** That key has the directory's real path.

**Cost.** None.

**Test.** `test_link_to_a_directory_volume_does_not_take_it_back` in `tests/extension/test_standby_restarts.py`.
