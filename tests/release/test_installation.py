"""Each client installs the released files, and then writes and reads a volume."""

import gzip
import platform
import shutil
import subprocess
import sysconfig
import zipfile
from functools import partial
from pathlib import Path

import duckdb
import pytest

from e2e.support import count_rows
from e2e.test_documentation import INTERPRETERS, run_examples
from release.support import build_user_environment, find_wheel, run_command, run_pip
from testkit.mount import REPOSITORY_ROOT

pytestmark = [pytest.mark.release, pytest.mark.xdist_group("installation")]

DUCKDB_PLATFORMS = {"x86_64": "linux_amd64", "aarch64": "linux_arm64"}
SIGNATURE_BYTES = 256
TOOLS = REPOSITORY_ROOT / ".tools"
# Each client runs the SQL in its last argument, and prints the last result as one line of CSV.
PYTHON_CLIENT = """
import sys, duckdb
with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    connection.execute("SET enable_progress_bar = false")
    print(*connection.execute(sys.argv[-1]).fetchone(), sep=",")
"""
NODE_CLIENT = """
import { DuckDBInstance } from "@duckdb/node-api";
const instance = await DuckDBInstance.create(":memory:", { autoinstall_known_extensions: "false" });
const connection = await instance.connect();
let result;
for (const statement of process.argv.at(-1).split(";")) {
  result = await connection.runAndReadAll(statement);
}
console.log(result.getRows()[0].join(","));
connection.closeSync();
instance.closeSync();
"""
PACKAGE_CLIENT = """
import platform, sys, pailfs
with pailfs.open_writer(sys.argv[1]) as writer, pailfs.open_reader(sys.argv[1]) as reader:
    writer.execute("INSERT INTO items SELECT 1000 + range FROM range(1000)")
    query = "SELECT count(*), current_setting('allow_unsigned_extensions') FROM items"
    print(platform.machine(), *reader.execute(query, min_version=writer.version).fetchone())
"""
SELECT_SUMMARY = """
    SELECT count(*), sum(id), current_setting('allow_unsigned_extensions')::TEXT FROM db.items
"""
# The registration is visible only in this user namespace. The daemon is an aarch64 program too.
RUN_WITH_QEMU = r"""
    mount -t binfmt_misc none /proc/sys/fs/binfmt_misc
    cat /usr/lib/binfmt.d/qemu-aarch64.conf >/proc/sys/fs/binfmt_misc/register
    exec "$@"
"""


def get_extension_file(repository, architecture):
    directory = repository / f"v{duckdb.__version__}" / DUCKDB_PLATFORMS[architecture]
    return directory / "pailfs.duckdb_extension.gz"


def build_install_statements(repository):
    return f"""
        SET allow_extension_repositories = 'allowed';
        CREATE EXTENSION REPOSITORY pailfs WITH PREFIX '{repository}';
        INSTALL pailfs FROM pailfs;
        SELECT 'installed'
    """


def check_repository_client(run_sql, repository, url):
    """Installs the extension, writes, and reads, each in a new process."""
    assert run_sql(build_install_statements(repository)).splitlines()[-1] == "installed"
    write = f"""
        LOAD pailfs FROM pailfs;
        ATTACH 'pailfs:{url}?writer=true' AS db;
        CREATE TABLE db.items (id BIGINT PRIMARY KEY);
        INSERT INTO db.items FROM range(1000);
    """
    read = f"LOAD pailfs FROM pailfs; ATTACH 'pailfs:{url}' AS db;"
    for statements in (write, read):
        assert run_sql(statements + SELECT_SUMMARY) == "1000,499500,false\n"


@pytest.fixture
def run_as_user(store, tmp_path):
    return partial(run_command, cwd=tmp_path, env=build_user_environment(tmp_path))


@pytest.fixture
def client_commands(installation, tmp_path):
    shutil.copytree(REPOSITORY_ROOT / "examples/node/node_modules", tmp_path / "node_modules")
    (tmp_path / "client.mjs").write_text(NODE_CLIENT)
    cli = Path(sysconfig.get_path("scripts"), "duckdb")
    return {
        "python": [installation / "bin/python", "-c", PYTHON_CLIENT],
        "cli": [cli, "-csv", "-noheader", "-bail", "-c"],
        "node": [shutil.which("node"), "client.mjs"],
    }


def test_checksums_cover_every_file_and_are_signed(release_directory):
    verify = ["openssl", "dgst", "-sha256", "-verify", "public-key.pem", "-signature"]
    run_command(*verify, "SHA256SUMS.sig", "SHA256SUMS", cwd=release_directory)
    output = run_command("sha256sum", "--check", "SHA256SUMS", cwd=release_directory)
    paths = [path for path in release_directory.rglob("*") if path.is_file()]
    names = {str(path.relative_to(release_directory)) for path in paths}
    checked_names = {line.rpartition(":")[0] for line in output.splitlines()}
    assert checked_names == names - {"SHA256SUMS", "SHA256SUMS.sig"}
    assert not any(b"PRIVATE KEY" in path.read_bytes() for path in paths)


@pytest.mark.parametrize("architecture", DUCKDB_PLATFORMS)
def test_repository_has_the_extension_and_the_binary_of_the_wheel(release_directory, architecture):
    with zipfile.ZipFile(find_wheel(release_directory, architecture)) as wheel:
        scripts = {
            Path(name).name: wheel.read(name) for name in wheel.namelist() if "/scripts/" in name
        }
    path = get_extension_file(release_directory / "repository", architecture)
    body = gzip.decompress(path.read_bytes())[:-SIGNATURE_BYTES]
    # An assertion on the operands would print them.
    checks = {
        "has the wheel's extension": body == scripts["pailfs.duckdb_extension"][:-SIGNATURE_BYTES],
        "has the wheel's binary": scripts["pailfs"] in body,
        "omits the checkout's path": bytes(REPOSITORY_ROOT) not in body,
        "omits Cargo's directory": bytes(Path.home() / ".cargo") not in body,
    }
    assert all(checks.values()), checks


@pytest.mark.requires("node", "duckdb-node")
@pytest.mark.parametrize("client", ["python", "cli", "node"])
def test_client_needs_only_the_signed_repository(
    release_directory, client_commands, run_as_user, url, open_reader, tmp_path, client
):
    repository = shutil.copytree(release_directory / "repository", tmp_path / "repository")
    # The signature does not cover this file, so the extension must not run it.
    get_extension_file(repository, platform.machine()).with_name("pailfs").symlink_to("/bin/false")
    check_repository_client(partial(run_as_user, *client_commands[client]), repository, url)
    assert count_rows(open_reader()) == 1000


def test_modified_extension_is_rejected(release_directory, installation, tmp_path):
    repository = shutil.copytree(release_directory / "repository", tmp_path / "repository")
    path = get_extension_file(repository, platform.machine())
    content = bytearray(gzip.decompress(path.read_bytes()))
    content[len(content) // 2] ^= 1
    path.write_bytes(gzip.compress(content, compresslevel=1))
    command = [installation / "bin/python", "-c", PYTHON_CLIENT]
    result = subprocess.run(
        [*command, build_install_statements(repository)],
        env=build_user_environment(tmp_path),
        capture_output=True,
        text=True,
    )
    assert result.returncode == 1 and "signature" in result.stderr, result.stderr


def test_readme_example_runs_from_the_wheel(store, installation, open_reader, tmp_path):
    environment = build_user_environment(tmp_path)
    environment["PATH"] = f"{installation}/bin:{environment['PATH']}"
    interpreters = INTERPRETERS | {"python": ["python", "-c"]}
    run_examples(store, tmp_path, "README.md", interpreters, partial(run_command, env=environment))
    assert count_rows(open_reader(f"file://{tmp_path}/tmp/pailfs/shipments"), "shipments") == 1000


def test_x86_64_wheel_runs_on_the_oldest_system_libraries(installation):
    """The dynamic linker of glibc 2.34 resolves every symbol, with the libstdc++ of GCC 11."""
    prefix = TOOLS / "oldest-libraries"
    system_directory = prefix / "x86_64-conda-linux-gnu/sysroot/lib64"
    linker = [system_directory / "ld-linux-x86-64.so.2", "--library-path"]
    linker += [f"{system_directory}:{prefix}/lib"]
    binary = installation / "bin/pailfs"
    assert run_command(*linker, binary, "--version").startswith("pailfs ")
    # A version of a symbol that is missing fails the start of the program.
    preload = ["--preload", f"{binary}.duckdb_extension", binary, "--version"]
    result = subprocess.run(
        [*linker, *preload], env={"LD_BIND_NOW": "1"}, capture_output=True, text=True
    )
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.requires("qemu-aarch64-static")
@pytest.mark.timeout(900)
def test_aarch64_release_under_qemu(release_directory, url, open_reader, tmp_path):
    prefix, packages = TOOLS / "python-aarch64", tmp_path / "packages"
    tags = [f"--platform=manylinux_2_{minor}_aarch64" for minor in range(17, 35)]
    selection = [*tags, "--python-version=3.12", "--only-binary=:all:", "--no-compile"]
    run_pip("install", *selection, "--target", packages, find_wheel(release_directory, "aarch64"))
    environment = build_user_environment(tmp_path) | {
        "PYTHONPATH": str(packages),
        # qemu resolves /proc/self/exe to a path, so the embedded binary cannot execute itself.
        "PAILFS_BINARY": str(packages / "bin/pailfs"),
        "QEMU_LD_PREFIX": str(prefix / "aarch64-conda-linux-gnu/sysroot"),
        "QEMU_SET_ENV": f"LD_LIBRARY_PATH={prefix}/lib",
    }
    emulator = ["unshare", "--map-root-user", "--mount", "sh", "-ec", RUN_WITH_QEMU, "sh"]
    run_python = partial(run_command, *emulator, prefix / "bin/python", "-c", cwd=tmp_path)

    run_sql = partial(run_python, PYTHON_CLIENT, env=environment)
    check_repository_client(run_sql, release_directory / "repository", url)
    # A statement that takes over 2 s prints a progress bar first.
    output = run_python(PACKAGE_CLIENT, url, env=environment)
    assert output.splitlines()[-1] == "aarch64 2000 False"
    assert count_rows(open_reader()) == 2000
