# `ATTACH` ignores `disabled_filesystems`

**Found by** an independent tester (a model).

**Symptom.** In an instance with `disabled_filesystems = 'LocalFileSystem'`, SQL ran any program through the option `environment`, and read local volumes.

**Cause.** `ATTACH` checked only `enable_external_access`. The daemon is another process, so DuckDB's checks do not reach it.

**Fix.** `attach_options.rs` lists what each input needs.

| Input | Reaches | Needs |
|---|---|---|
| `environment` | Programs, credentials | `LocalFileSystem` |
| `mount_options` | Files, ports | `LocalFileSystem` |
| `cache_directory`, a `file://` URL | Files | `LocalFileSystem` |
| `socket` | Local sockets | `LocalFileSystem` |
| `profile` | Credential files and their programs | `LocalFileSystem` |
| An `s3://` or `gs://` URL; an `az://` URL | The network | `S3FileSystem`; `AzureBlobStorageFileSystem` |

The Python package attaches after `prepare_instance`, which can disable those. It therefore takes a permit for one `ATTACH` before the hook. A restricted instance gives none.

**Cost.** A program that disables a file system must make such attaches first.

**Test.** `tests/extension/test_attach_permissions.py`.
