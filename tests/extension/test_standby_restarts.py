"""A writer's open replaces a daemon that dies, unless the next one could fence a later writer."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import duckdb
import pytest

from e2e.commands import get_status
from e2e.support import count_open_snapshots, count_rows, find_daemons, read_bucket, wait_until
from e2e.test_dormancy import SHORT_LEASE, list_reader_leases
from extension.attachments import attach_volume, create_attach_function, kill_process  # noqa: F401
from testkit.mount import pause_process
from testkit.store import Store

INSERT_ITEM = "INSERT INTO items SELECT max(id) + 1 FROM items"
MANIFEST_PUT = {"method": "PUT", "key_contains": "manifest"}


@pytest.fixture
def pool():
    with ThreadPoolExecutor() as executor:
        yield executor


def test_standby_survives_the_loss_of_its_daemons(pool, store, attach, writer, tmp_path):
    def count_polls():
        return store.count_requests(client="standby", key_contains="heartbeat")

    standby = pool.submit(attach, "standby", writer=True, if_active="wait")
    for signal_number in (signal.SIGKILL, signal.SIGTERM, None):
        min_count = count_polls() + 2
        wait_until(lambda min_count=min_count: standby.done() or count_polls() >= min_count)
        writer.execute(INSERT_ITEM)
        assert not standby.done(), standby.exception()
        if signal_number:
            kill_process(*find_daemons(tmp_path / "standby"), signal_number)
    with store.add_rule("black_hole", client="standby", **MANIFEST_PUT) as rule:
        writer.close()
        rule.wait_until_triggered()
        kill_process(*find_daemons(tmp_path / "standby"))
    assert count_rows(standby.result().execute(INSERT_ITEM)) == 5


def test_standby_takes_over_after_a_pause_has_ended_its_lease(store, url, writer, start_python):
    standby = start_python(f"""
        import os
        os.environ["AWS_ENDPOINT_URL"] = {store.get_endpoint("standby")!r}
        print(os.getpid(), flush=True)
        options = {{"dormancy_timeout": 1}}
        writer = pailfs.open_writer(
            url, if_active="wait", mount_options={SHORT_LEASE}, attach_options=options
        )
        print(writer.execute({INSERT_ITEM!r}).fetchall(), flush=True)
    """)
    pid = int(standby.read_line())
    wait_until(lambda: store.count_requests(client="standby", key_contains="heartbeat") >= 2)
    pause_process(pid)
    try:
        writer.execute(INSERT_ITEM)
        writer.close()
        wait_until(lambda: not list_reader_leases(url))
    finally:
        os.kill(pid, signal.SIGCONT)
    assert standby.read_line() == "[(1,)]"


def test_standby_takes_over_after_a_pause_in_its_first_trial_open(
    store, url, writer, start_python, tmp_path
):
    # The WAL is too large for the manifest, so the trial open reads a log.
    writer.execute("CREATE TABLE hashes AS SELECT hash(range), hash(-range) FROM range(100_000)")
    cache_directory = tmp_path / "standby"
    with store.add_rule("pause", client="standby", method="GET", key_contains="logs/") as rule:
        standby = start_python(f"""
            os.environ["AWS_ENDPOINT_URL"] = {store.get_endpoint("standby")!r}
            writer = pailfs.open_writer(
                url, if_active="wait", mount_options={SHORT_LEASE},
                attach_options={{"dormancy_timeout": 1}}, cache_directory={str(cache_directory)!r},
            )
            print(writer.execute({INSERT_ITEM!r}).fetchall())
        """)
        rule.wait_until_triggered()
        [daemon_pid] = find_daemons(cache_directory)
        wait_until(lambda: count_open_snapshots(daemon_pid))
        pause_process(standby.pid)
    writer.execute(INSERT_ITEM).close()
    wait_until(lambda: not list_reader_leases(url))
    standby.send_signal(signal.SIGCONT)
    assert standby.read_line() == "[(1,)]"


@pytest.mark.parametrize("key", ["manifest", "logs/"], ids=["starting", "trial_open"])
def test_open_replaces_a_daemon_that_dies_before_its_fence(
    pool, store, attach, writer, tmp_path, key
):
    writer.execute("CREATE TABLE hashes AS SELECT hash(range) FROM range(1_000_000); CHECKPOINT")
    writer.execute("INSERT INTO hashes SELECT hash(-range) FROM range(100_000)")
    with store.add_rule("black_hole", client="new", method="GET", key_contains=key) as rule:
        opening = pool.submit(attach, "new", writer=True)
        rule.wait_until_triggered(3)
        kill_process(*find_daemons(tmp_path / "new"))
    assert count_rows(opening.result().execute(INSERT_ITEM)) == 2


def test_open_fails_if_its_daemon_dies_during_its_fence(pool, store, attach, writer, tmp_path):
    with store.add_rule("black_hole", client="new", **MANIFEST_PUT) as rule:
        opening = pool.submit(attach, "new", writer=True)
        rule.wait_until_triggered()
        kill_process(*find_daemons(tmp_path / "new"))
    with pytest.raises(duckdb.Error, match="daemon disconnected"):
        opening.result()
    assert count_rows(writer.execute(INSERT_ITEM)) == 2


def test_link_to_a_directory_volume_does_not_take_it_back(attach, tmp_path):
    (tmp_path / "directory").mkdir()
    (tmp_path / "link").symlink_to("directory")
    urls = [f"file://{tmp_path}/{name}/volume" for name in ("link", "directory")]
    with attach("old", url=urls[0], writer=True).execute("CREATE TABLE items AS SELECT 0 AS id"):
        new_writer = attach("new", url=urls[0], writer=True)
    for url in urls:
        with pytest.raises(duckdb.IOException, match="takeover=true"):
            attach("old", url=url, writer=True)
    assert count_rows(new_writer.execute(INSERT_ITEM)) == 2


@pytest.mark.parametrize("takeover_count", [1, 18])
def test_other_endpoint_name_does_not_take_a_volume_back(url, attach, start_mount, takeover_count):
    """Each store client has its own endpoint. A manifest records only 16 replaced writers."""
    with attach("old", writer=True).execute("CREATE TABLE items AS SELECT 0 AS id; CHECKPOINT"):
        for index in range(takeover_count - 1):
            start_mount(f"writer-{index}", writer=True).unmount()
        start_mount("new", writer=True)
    epoch = get_status(url)["epoch"]
    with pytest.raises(duckdb.IOException, match="takeover=true"):
        attach("other", writer=True)
    assert get_status(url)["epoch"] == epoch
    attach("other", writer=True, takeover=True).close()
    assert count_rows(attach("third", writer=True).execute(INSERT_ITEM)) == 2


def test_instance_does_not_fence_its_writer_through_another_endpoint_name(url, attach):
    writer = attach("first", writer=True).execute("CREATE TABLE items AS SELECT 0 AS id")
    with pytest.raises(duckdb.Error, match="already attached this volume"):
        writer.execute(f"ATTACH 'pailfs:{url}?writer=true' AS second")
    assert count_rows(writer.execute(INSERT_ITEM)) == 2


def copy_objects(store, url):
    """Returns the URL of a copy that has the volume id of `url`."""
    for key, body in read_bucket(store).items():
        store.put_object(f"copy/{key}", body)
    return url.replace(store.get_url(""), store.get_url("copy/"))


def test_copy_of_the_objects_is_another_volume_than_its_fenced_source(
    store, url, attach, start_mount
):
    attach("old", writer=True).execute("CREATE TABLE items AS SELECT 0 AS id; CHECKPOINT").close()
    copy_url = copy_objects(store, url)
    with attach("old", writer=True):
        start_mount("new", writer=True)
    copy = attach("old", url=copy_url, writer=True)
    assert count_rows(copy.execute(INSERT_ITEM)) == 2
    with pytest.raises(duckdb.IOException, match="takeover=true"):
        attach("old", writer=True)
    copy.close()
    for name in ("old", "other"):
        with pytest.raises(duckdb.IOException, match="takeover=true"):
            attach(name, writer=True)


def test_writer_of_an_old_copy_does_not_block_its_source(store, url, attach, start_mount):
    attach("old", writer=True).execute("CREATE TABLE items AS SELECT 0 AS id; CHECKPOINT").close()
    copy = attach("old", url=copy_objects(store, url), writer=True)
    for index in range(19):
        start_mount(f"writer-{index}", writer=True).unmount()
    for connection in (attach("old", writer=True), copy):
        assert count_rows(connection.execute(INSERT_ITEM)) == 2


def test_fenced_process_fences_no_successor_after_it_opens_a_clone(
    store, url, attach, start_python
):
    """The clone's manifest records the source's writer as replaced."""
    attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 0 AS id").close()
    with attach("writer", writer=True):
        attach("writer", url=copy_objects(store, url), writer=True).close()
        successor = start_python("""
            writer = pailfs.open_writer(url)
            print("open")
            input()
            try:
                writer.execute("INSERT INTO items VALUES (1)")
                print("committed")
            except Exception as error:
                print("fenced" if "fenced" in str(error) else repr(error))
        """)
        assert successor.read_line() == "open"
    # The client `other` has another endpoint for the same store.
    with suppress(duckdb.Error):
        attach("other", writer=True)
    successor.send_line()
    assert successor.read_line() == "committed"


def test_fenced_process_fences_no_successor_after_it_opens_a_copy_in_another_store(
    store, url, attach, start_python, monkeypatch, tmp_path
):
    """The copy has the source's URL and writer id, and records that writer as replaced."""
    attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 0 AS id").close()
    with attach("writer", writer=True), Store(latency_ms=(0, 0)) as other_store:
        for key, body in read_bucket(store).items():
            other_store.put_object(key, body)
        with monkeypatch.context() as patch:
            patch.setenv("AWS_ENDPOINT_URL", other_store.get_endpoint("writer"))
            attach_volume(url, tmp_path / "copy", writer=True).close()
        successor = start_python("""
            writer = pailfs.open_writer(url)
            print("open")
            input()
            try:
                writer.execute("INSERT INTO items VALUES (1)")
                print("committed")
            except pailfs.FencedError:
                print("fenced")
        """)
        assert successor.read_line() == "open"
    # The client `other` has another endpoint for the same store.
    with pytest.raises(duckdb.IOException, match="takeover=true"):
        attach("other", writer=True)
    successor.send_line()
    assert successor.read_line() == "committed"


@pytest.mark.parametrize("variable", ["AWS_PROFILE", "AWS_SHARED_CREDENTIALS_FILE"])
def test_fenced_process_fences_no_successor_after_it_opens_a_copy_through_a_profile(
    store, url, start_python, monkeypatch, cleanup, tmp_path, variable
):
    """Both stores have the same URL, and no variable names an endpoint."""

    def attach_writer(profile):
        with monkeypatch.context() as patch:
            patch.delenv("AWS_ENDPOINT_URL")
            patch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
            path = tmp_path / f"{profile}.credentials"
            patch.setenv(variable, profile if variable == "AWS_PROFILE" else str(path))
            return attach_volume(url, tmp_path / profile, writer=True)

    other_store = cleanup.enter_context(Store(latency_ms=(0, 0)))
    (tmp_path / "config").write_text(
        f"[profile original]\nendpoint_url = {store.get_endpoint()}\n"
        f"[profile copy]\nendpoint_url = {other_store.get_endpoint()}\n"
    )
    for profile, profile_store in [("original", store), ("copy", other_store)]:
        content = f"[default]\nendpoint_url = {profile_store.get_endpoint()}\n"
        (tmp_path / f"{profile}.credentials").write_text(content)
    attach_writer("original").execute("CREATE TABLE items AS SELECT 0 AS id").close()
    with attach_writer("original"):
        for key, body in read_bucket(store).items():
            other_store.put_object(key, body)
        attach_writer("copy").close()
        successor = start_python("""
            writer = pailfs.open_writer(url)
            print("open")
            input()
            writer.execute("INSERT INTO items VALUES (1)")
            print("committed")
        """)
        assert successor.read_line() == "open"
    with pytest.raises(duckdb.IOException, match="takeover=true"):
        attach_writer("original")
    successor.send_line()
    assert successor.read_line() == "committed"


@pytest.mark.parametrize("successor_count", [1, 18])
def test_fenced_process_fences_no_successor_after_its_profile_has_led_to_a_copy(
    store, url, start_python, monkeypatch, cleanup, tmp_path, successor_count
):
    """Both stores have one address, as after a change of DNS."""

    def attach_writer(target_store, **options):
        (tmp_path / "config").write_text(f"[default]\nendpoint_url = {target_store.get_endpoint()}")
        with monkeypatch.context() as patch:
            patch.delenv("AWS_ENDPOINT_URL")
            patch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
            name = "original" if target_store is store else "copy"
            return attach_volume(url, tmp_path / name, writer=True, **options)

    store.set_network(latency_ms=(0, 0))
    other_store = cleanup.enter_context(Store(latency_ms=(0, 0)))
    attach_writer(store).execute("CREATE TABLE items AS SELECT 0 AS id").close()
    with attach_writer(store):
        for key, body in read_bucket(store).items():
            other_store.put_object(key, body)
        attach_writer(other_store).close()
        successor = start_python(f"""
            for _ in range({successor_count - 1}):
                pailfs.open_writer(url).close()
            writer = pailfs.open_writer(url)
            print("open")
            input()
        """)
        assert successor.read_line() == "open"
    with pytest.raises(duckdb.IOException, match="takeover=true"):
        attach_writer(store)
    attach_writer(store, takeover=True).close()
    attach_writer(store).close()


@pytest.mark.parametrize("endpoint_name", ["old", "other"])
def test_own_takeover_outlasts_its_record_in_the_manifest(attach, start_mount, endpoint_name):
    """Other processes replace the writer of that takeover, which has closed."""
    with attach("old", writer=True):
        attach(endpoint_name, writer=True, takeover=True).execute(
            "CREATE TABLE items (id INT)"
        ).close()
    attach("other", writer=True).close()
    for index in range(18):
        start_mount(f"writer-{index}", writer=True).unmount()
    for name in ("other", endpoint_name):
        attach(name, writer=True).close()


def test_own_takeover_through_another_endpoint_name_outlasts_its_record(attach):
    """A manifest records only 16 replaced writers."""
    with attach("old", writer=True):
        attach("other", writer=True, takeover=True).execute("CREATE TABLE items (id INT)").close()
    for _ in range(18):
        attach("other", writer=True).close()


def test_service_that_is_stopped_in_its_trial_open_fences_no_writer(
    store, attach, start_python, tmp_path
):
    """A service manager sends SIGTERM to the service, which has a handler, and to its daemon."""
    writer = attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 0 AS id")
    # A small WAL can be inside the manifest, so that the trial open would need no log.
    writer.execute("CREATE TABLE hashes AS SELECT hash(range), hash(-range) FROM range(100_000)")
    cache_directory = tmp_path / "service"
    with store.add_rule("pause", client="service", key_contains="logs/") as rule:
        service = start_python(f"""
            import signal
            signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
            os.environ["AWS_ENDPOINT_URL"] = {store.get_endpoint("service")!r}
            pailfs.open_writer(url, cache_directory={str(cache_directory)!r})
        """)
        rule.wait_until_triggered()
        # The daemon can request a log before the service has connected and begun its trial open.
        time.sleep(3)
        [daemon_pid] = find_daemons(cache_directory)
        service.terminate()
        kill_process(daemon_pid, signal.SIGTERM)
    service.wait(60)
    writer.execute("INSERT INTO items VALUES (1)")
    assert count_rows(writer) == 2


def test_own_takeover_outlasts_later_writers_of_its_process_in_format_2(store, attach, monkeypatch):
    """That format records only 16 replaced writers, so each open must renew the exemption."""
    monkeypatch.setenv("PAILFS_NEW_VOLUME_FORMAT", "2")
    monkeypatch.setenv("PAILFS_INITIAL_RETENTION", "0s")
    store.set_network(latency_ms=(0, 0))
    with attach("old", writer=True):
        attach("old", writer=True, takeover=True).execute("CREATE TABLE items (id INT)").close()
    for _ in range(19):
        attach("old", writer=True).close()


def test_process_replaces_more_of_its_writers_than_it_remembers(store, attach):
    store.set_network(latency_ms=(0, 0))
    writer = attach("old", writer=True)
    for _ in range(19):
        with writer:
            writer = attach("old", writer=True, takeover=True)
    writer.close()
    for name in ("other", "old"):
        attach(name, writer=True).close()
