# Azure merges two volumes' names

**Found by** an independent tester (a model), with a proxy that applies Azure's documented rule to Azurite.

**Symptom.** The tenant `acme-inc.` read, fenced and overwrote `acme-inc`. So did `tenants\acme-inc`.

**Cause.** Azure removes a segment's final periods, and reads a backslash as a slash. The check of the listing runs only for a new volume, and here the other one's manifest was found.

**Fix.** The URL parser refuses both for `az://`. A volume that was created under such a URL is at the merged name.

**Cost.** None.

**Test.** `rejects_the_names_that_azure_merges` in `crates/pailfs-url`.
