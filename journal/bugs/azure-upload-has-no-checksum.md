# An upload to Azure had no checksum

**Found by** an independent tester (a model).

**Symptom.** A proxy changed one bit of an upload. The commit returned, and its rows could not be read. With the same fault, MinIO refuses the upload, and its retry saves the
commit.

**Cause.** `connect_container` adds neither `Content-MD5` nor `x-ms-content-crc64` to a PUT, and the reply's `Content-MD5` is ignored.

**Fix.** `ChecksumService` adds `Content-MD5` below `object_store`, and signs the request again, since an account key's signature covers that header.
`Md5Mismatch` is retried like S3's `BadDigest`.

**Rejected.** `x-ms-content-crc64` is cheaper to compute, but Azurite ignores it, so no test could have shown a wrong polynomial or byte order. Comparing the reply's
`Content-MD5` would notice a damaged manifest only after it had replaced the intact one.

**Cost.** One pass of MD5 over each upload to Azure, on the uploading thread. It was not timed, and the real service was not available.

**Test.** `test_upload_to_azure_survives_a_flipped_bit` in `tests/stores/test_azure_checksums.py`.
