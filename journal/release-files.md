# The released files

The wheel from `pip wheel .` has the headers-only extension, which fails in the DuckDB CLI with `undefined symbol`. Every client had to allow
unsigned extensions, and there was no aarch64 build. `scripts/release` makes one extension for each architecture, and puts it into a wheel and into a signed
repository. An install from source keeps [the headers-only build](extension-builds.md), because it needs no DuckDB library.

## One file with both builds

The first release had only the static build, on the assumption that it serves Python equally well. It does not: [plan templates](plan-templates.md) need the extension and
the host to share one copy of DuckDB. Of 691 tests of `tests/extension` that ran on it, the six that failed were those that wait for a template. Twenty requests of one query had 0 template
hits, and 15 with the headers-only build. So the wheel would have been slower than an install from source, with code that the merge gate never runs.

The released file is now the static build with the loader linked in. The loader tries its embedded headers-only library, and uses the static code if that does not load,
as in the CLI. That adds 3 MB. `PAILFS_USE_STATIC_BUILD=1` forces the static code, so that `scripts/check-release` can run the tests on both.

## The daemon of an extension from a repository

DuckDB's `INSTALL` downloads one file, and the extension needs the `pailfs` binary.

| Option | For | Against |
|---|---|---|
| The user also installs the wheel | No code | Two installs, whose protocol versions must match. A Node.js or CLI user needs Python |
| The extension downloads the binary | A small extension | A second download and signature check, at the first `ATTACH` |
| Embedded, and extracted into the cache directory | One copy for all processes | Needs a writable directory without `noexec`, and the removal of old copies. The copy is not verified again |
| **Embedded, and run from a memory file** | The signature covers it at each load, and the versions always match | Each start copies it, and a daemon keeps that copy in memory. `vm.memfd_noexec=2` forbids it |

On x86-64, the binary has 44 MB, and is over half of the extension. The wheel has about 50 MB.

The wheel has the same extension, so one file is tested. There the binary beside it still takes precedence. The wheel's copy is unsigned: DuckDB checks a file that is
loaded by path only against its own keys, and so the wheel's checksum does not depend on the releaser's key.

The extension used to look for the binary beside the file that `INSTALL` was given. For a local repository, that would have run an unsigned file from the repository's
directory. It now ignores that path.

DuckDB trusts a repository's key only for `LOAD pailfs FROM name`, and never for an automatic load. So `duckdb pailfs:s3://...` still needs
`allow_unsigned_extensions`, and the signed extension needs `LOAD` and `ATTACH`.

## The oldest supported system

| Option | Tag | Result |
|---|---|---|
| conda-forge's compilers, with a glibc 2.28 sysroot | 2_28 | Not built. Its oldest aarch64 cross-compiler is GCC 14, whose libstdc++ such systems lack |
| The same, with a static libstdc++ | 2_28 | Not built. Exceptions cross between the extension and DuckDB, and two copies of the runtime would count uncaught exceptions separately. DuckDB's destructors read that count |
| Debian 12's GCC 12 | 2_35 | `std::condition_variable::wait` has the version `GLIBCXX_3.4.30`, which excludes RHEL 9 |
| **The same, with that function defined in the extension** | 2_34 | |

The tag is fixed, and auditwheel fails the build if a file needs more. A computed tag would rise unnoticed on a newer build machine. The tests also
load the x86-64 files with glibc 2.34 and the libstdc++ of GCC 11, and run the aarch64 files on glibc 2.34. conda-forge had no old libstdc++ for aarch64.

## aarch64

The build is a cross-compilation. Without rustup's standard library for the target, it compiles one with `-Zbuild-std` from conda-forge's `rust-src`. Only that
path has run. The daemon executes itself, so the test registers qemu in the `binfmt_misc` of its own user namespace, which needs Linux 6.7.
The embedded binary cannot execute itself there, because qemu 7.2 replaces `/proc/self/exe` with the path of a closed descriptor. So that test sets
`PAILFS_BINARY`, and the embedded binary has never served a volume on aarch64. qemu on x86-64 does not test weak memory ordering or 64 KiB pages. The redirection of the ADBC driver's direct calls exists only for x86-64.

## Two crashes of the static build

The tests of `tests/clients` had not run on a static build since before format 3. Both crashes occur at the exit of the host.

- **A host's thread-local destructor that commits** read freed memory. The extension's copy of DuckDB has its own thread-local cache of settings, which is constructed after the
  host's and so destroyed before it. `duckdb.mk` now renames that copy's `__cxa_thread_atexit`, and a pthread key runs the destructors after all others.
- **The CLI crashed if it exited during a replay.** The cancelled replay runs `ROLLBACK`, and the CLI's planner hook reads the shell, which `main` has destroyed.
  The test missed it, because the advance that it meant to block no longer read an object. It now blocks a replay, and the CLI's background threads can start no
  statement once the exit has begun. A statement that starts in the short interval between the shell's destruction and `exit` can still crash the CLI.
