"""Mounts of an unprivileged user, which go through `fusermount3`."""

import json
import os
import subprocess
import sys
import sysconfig

import pytest

from e2e.commands import export_files
from e2e.support import count_rows, wait_until
from testkit.mount import REPOSITORY_ROOT, get_pailfs_binary

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the user id"),
    pytest.mark.requires("fusermount3"),
]

OWNER_UID, OTHER_UID = 65534, 1
MOUNTPOINT = "/mnt/home/volume"

# Everything that the users need is bound below /mnt, because the checkout and the interpreter can
# be in a private home directory. The device node and fuse.conf are copies that only this namespace
# sees, with the modes that distributions give them.
SETUP_SCRIPT = f"""
    cd "$1"
    mkdir -p root && mount -t tmpfs -o mode=0755 tmpfs root && cd root
    mkdir bin python site-packages source
    install -d -o {OWNER_UID} home
    install -d -m 1777 tmp
    touch bin/pailfs bin/pailfs.duckdb_extension fuse.conf
    mount --bind "$2" bin/pailfs
    mount --bind "$2.duckdb_extension" bin/pailfs.duckdb_extension
    mount --bind "$3" python
    mount --bind "$4" site-packages
    mount --bind "$5" source
    mknod -m 0666 fuse c 10 229
    mount --bind fuse /dev/fuse
    mount --bind fuse.conf /etc/fuse.conf
    mount --rbind . /mnt
    echo ready
    exec cat
"""
ENVIRONMENT = {
    "HOME": "/mnt/home",
    "XDG_CACHE_HOME": "/mnt/home/.cache",
    "XDG_RUNTIME_DIR": "/mnt/home",
    "TMPDIR": "/mnt/tmp",
    "PATH": "/mnt/bin:/mnt/python/bin:/usr/bin:/bin",
    "PAILFS_BINARY": "/mnt/bin/pailfs",
    "PAILFS_PYTHON": "/mnt/python/bin/python3",
    "PYTHONHOME": "/mnt/python",
    "PYTHONPATH": "/mnt/source:/mnt/site-packages",
    "LD_LIBRARY_PATH": "/mnt/python/lib",
    "LC_ALL": "C",
}


class Namespace:
    """Runs shell commands in the mount and PID namespaces that process `pid` has created."""

    def __init__(self, pid, url):
        self.prefix = ["nsenter", f"--mount=/proc/{pid}/ns/mnt"]
        self.prefix += [f"--pid=/proc/{pid}/ns/pid_for_children"]
        self.environment = os.environ | ENVIRONMENT | {"URL": url, "MOUNTPOINT": MOUNTPOINT}

    def run_script(self, script, *arguments, uid=OWNER_UID, expected_code=0):
        """Returns the standard output and the standard error of `script`, merged."""
        command = [*self.prefix, f"--setuid={uid}", f"--setgid={uid}"]
        result = subprocess.run(
            [*command, "sh", "-ec", script, "sh", *arguments],
            env=self.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=120,
        )
        assert result.returncode == expected_code, result.stdout
        return result.stdout

    def count_mounts(self):
        return self.run_script("cat /proc/mounts").count("pailfs /mnt/")

    def get_mount_pid(self):
        return json.loads(self.run_script("pailfs status $MOUNTPOINT --json"))["pid"]

    def stop_mount(self, signal_name):
        pid = self.get_mount_pid()
        self.run_script(f"kill -{signal_name} {pid}")
        # The FUSE descriptor is closed once the only remaining thread is a zombie. The first
        # process of the namespace never reaps it.
        script = f"grep -E '^(State|Threads):' /proc/{pid}/status"
        wait_until(lambda: self.run_script(script) == "State:\tZ (zombie)\nThreads:\t1\n")


@pytest.fixture
def namespace(url, tmp_path):
    """Private namespaces. Closing the standard input of their first process ends all others."""
    command = ["unshare", "--mount", "--pid", "--fork", "--mount-proc", "sh", "-ec", SETUP_SCRIPT]
    command += ["sh", tmp_path, get_pailfs_binary(), sys.base_prefix, sysconfig.get_path("purelib")]
    command += [REPOSITORY_ROOT / "python"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"ready\n"
        yield Namespace(process.pid, url)


def mount_writer(namespace, options=""):
    namespace.run_script(f"""
        pailfs mount $URL $MOUNTPOINT --writer {options}
        printf saved >$MOUNTPOINT/latest/file
        sync $MOUNTPOINT/latest/file
    """)


@pytest.mark.parametrize("ending", ["pailfs unmount", "SIGTERM"])
def test_user_mounts_and_unmounts(namespace, url, tmp_path, ending):
    mount_writer(namespace)
    assert f"user_id={OWNER_UID}," in namespace.run_script("grep $MOUNTPOINT /proc/mounts")
    namespace.run_script("printf unsynced >$MOUNTPOINT/latest/other")
    if ending == "SIGTERM":
        namespace.stop_mount("TERM")
    else:
        namespace.run_script("pailfs unmount $MOUNTPOINT")
    assert namespace.count_mounts() == 0
    assert export_files(url, tmp_path / "export") == {"file": b"saved", "other": b"unsynced"}


def test_user_replaces_and_removes_a_dead_mount(namespace):
    mount_writer(namespace)
    namespace.stop_mount("KILL")
    assert "not connected" in namespace.run_script("cat $MOUNTPOINT/status.json", expected_code=1)
    namespace.run_script("pailfs mount $URL $MOUNTPOINT")
    assert namespace.count_mounts() == 1
    assert namespace.run_script("cat $MOUNTPOINT/latest/file") == "saved"
    namespace.stop_mount("KILL")
    namespace.run_script("pailfs unmount $MOUNTPOINT")
    assert namespace.count_mounts() == 0


def test_mount_and_cache_are_private(namespace):
    mount_writer(namespace)
    for script in [
        "cat $MOUNTPOINT/latest/file",
        "cat $MOUNTPOINT/status.json",
        "touch $MOUNTPOINT/latest/new",
        "pailfs unmount $MOUNTPOINT",
        "cat $XDG_CACHE_HOME/pailfs/pailfs.log",
    ]:
        assert "Permission denied" in namespace.run_script(script, uid=OTHER_UID, expected_code=1)
    assert "Permission denied" in namespace.run_script("ls $MOUNTPOINT/", uid=0, expected_code=2)
    assert namespace.run_script("cat $MOUNTPOINT/latest/file") == "saved"


def test_allow_other_gives_other_users_access(namespace):
    namespace.run_script("echo user_allow_other >/mnt/fuse.conf", uid=0)
    # The mountpoint's missing parent must be created with access for other users.
    namespace.environment["MOUNTPOINT"] = "/mnt/home/parent/volume"
    mount_writer(namespace, "--allow-other")
    script = "printf ' twice' >>$MOUNTPOINT/latest/file; cat $MOUNTPOINT/latest/file"
    assert namespace.run_script(script, uid=OTHER_UID) == "saved twice"
    namespace.run_script("pailfs unmount $MOUNTPOINT", uid=OTHER_UID)
    assert namespace.count_mounts() == 0


def test_client_of_another_user_reads_a_database_but_cannot_write(namespace):
    source = """if True:
        import os, sys, duckdb
        _, access_mode, query = sys.argv
        config = {"access_mode": access_mode, "autoinstall_known_extensions": False}
        path = f"{os.environ['MOUNTPOINT']}/latest/x.duckdb"
        with duckdb.connect(path, config=config) as connection:
            print(connection.execute(query).fetchall())
    """

    def run_query(access_mode, query, **arguments):
        return namespace.run_script('python3 -c "$@"', source, access_mode, query, **arguments)

    namespace.run_script("echo user_allow_other >/mnt/fuse.conf", uid=0)
    mount_writer(namespace, "--allow-other")
    run_query("READ_WRITE", "CREATE TABLE items AS SELECT 1 AS id")
    output = run_query("READ_WRITE", "DELETE FROM items", uid=OTHER_UID, expected_code=1)
    assert "Operation not permitted" in output
    status = json.loads(namespace.run_script("cat $MOUNTPOINT/status.json"))
    assert "it belongs to another user" in status["error"]
    assert run_query("READ_ONLY", "FROM items", uid=OTHER_UID) == "[(1,)]\n"


@pytest.mark.parametrize(
    ("root_script", "options", "expected_cause"),
    [
        ("true", "--allow-other", "user_allow_other"),
        ("chmod 0600 /mnt/fuse", "", "/dev/fuse"),
        ("chmod a-w /mnt/home", "--cache-dir /mnt/tmp/cache", "cannot create mountpoint"),
        ("install -d $MOUNTPOINT", "", "no write access"),
        ("mount --bind /dev/null $(command -v fusermount3)", "", "fusermount3"),
    ],
)
def test_refused_mount_names_the_cause(store, namespace, root_script, options, expected_cause):
    namespace.run_script(root_script, uid=0)
    script = f"pailfs mount $URL $MOUNTPOINT --writer {options}"
    assert expected_cause in namespace.run_script(script, expected_code=1)
    assert store.list_objects() == {}


@pytest.mark.usefixtures("network_namespace")
def test_python_package_recovers_and_leaves_no_daemon(namespace, open_reader):
    source = """if True:
        import json, os, signal, pailfs
        with pailfs.open_writer(os.environ["URL"]) as writer:
            writer.execute("CREATE TABLE items AS FROM range(3)")
        with pailfs.open_reader(os.environ["URL"]) as reader:
            [(status,)] = reader.execute("SELECT pailfs_status('pailfs')").fetchall()
            os.kill(json.loads(status)["daemon"]["pid"], signal.SIGKILL)
            print(os.geteuid(), reader.execute("FROM items", max_staleness=0).fetchall())
    """
    output = namespace.run_script('python3 -c "$1"', source)
    assert output.splitlines()[-1] == f"{OWNER_UID} [(0,), (1,), (2,)]"
    wait_until(lambda: json.loads(namespace.run_script("pailfs status --json")) == {})
    assert count_rows(open_reader()) == 3
