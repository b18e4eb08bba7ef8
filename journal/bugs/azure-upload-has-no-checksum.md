# An upload to Azure has no checksum (open)

**Found by** an independent tester (a model).

**Symptom.** A proxy changed one bit of an upload. The commit returned, and its rows could not be read. With the same fault, MinIO refuses the upload, and its retry saves the
commit.

**Cause.** `connect_container` adds neither `Content-MD5` nor `x-ms-content-crc64` to a PUT, and the reply's `Content-MD5` is ignored.

**Fix.** No fix was attempted.

**Test.** `test_upload_to_azure_survives_a_flipped_bit` is the expected failure.
