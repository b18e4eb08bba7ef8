"""An ATTACH reaches no program, file or store that the instance's settings forbid."""

import duckdb
import pytest

import pailfs


def disable_file_system(name):
    return lambda connection: connection.execute(f"SET disabled_filesystems = '{name}'")


@pytest.fixture
def open_hardened_reader(writer, open_reader):
    def open_with(file_system):
        config = {"lock_configuration": True}
        return open_reader(
            config=config, prepare_instance=disable_file_system(file_system)
        ).cursor()

    return open_with


def test_options_that_reach_the_machine_need_the_local_file_system(
    url, tmp_path, open_hardened_reader
):
    cursor, marker_path = open_hardened_reader("LocalFileSystem"), tmp_path / "marker"
    variables = ["PAILFS_BINARY=/bin/bash", f"BASH_ENV=$(/bin/touch {marker_path})"]
    for query, options, expected_cause in [
        ("", f"(environment {variables})", "option environment"),
        ("", f"(ENVIRONMENT {variables}, main_database true)", "option environment"),
        (f"?mount_options=--log-file={marker_path}", "", "option mount_options"),
        ("", f"(cache_directory '{marker_path}')", "option cache_directory"),
        ("?socket=name", "", "option socket"),
        ("?profile=name", "", "option profile"),
        ("", f"(url 'file://{marker_path}', writer true)", "URL file://"),
    ]:
        assert cursor.execute("SELECT pailfs_allow_main_database()").fetchall() == [(False,)]
        with pytest.raises(duckdb.PermissionException, match=expected_cause):
            cursor.execute(f"ATTACH 'pailfs:{url}{query}' AS other {options}")
    with pytest.raises(duckdb.PermissionException, match="LocalFileSystem"):
        cursor.execute(f"ATTACH 'pailfs:file://{marker_path}?writer=true' AS other")
    assert not marker_path.exists()
    cursor.execute(f"ATTACH 'pailfs:{url}?max_staleness=30' AS other")


def test_permit_of_the_python_package_serves_only_its_own_attach(url, open_hardened_reader):
    cursor = open_hardened_reader("S3FileSystem")
    with pytest.raises(duckdb.PermissionException, match="S3FileSystem"):
        cursor.execute(f"ATTACH 'pailfs:{url}' AS other (main_database true)")


@pytest.mark.parametrize("key", [None, b"key", ("key",), float("nan")])
def test_encryption_key_must_be_text(store, url, key):
    with pytest.raises(TypeError, match=f"encryption_key.*not ({type(key).__name__}|NaN)"):
        pailfs.open_writer(url, attach_options={"encryption_key": key})
    assert store.list_objects() == {}


def test_credential_in_a_url_is_refused_before_a_daemon_starts(store, url, tmp_path):
    with pytest.raises(pailfs.MountError, match="credential") as error:
        pailfs.open_writer(f"{url}?s3_secret_access_key=VALUE", cache_directory=tmp_path / "cache")
    assert "VALUE" not in str(error.value) + str(error.value.__cause__)
    assert list((tmp_path / "cache").rglob("*.log")) == []
