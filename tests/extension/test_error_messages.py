"""An error has its documented kind, and names the argument as the caller has spelled it."""

import os
import subprocess
from datetime import timedelta

import duckdb
import pytest

import pailfs
from extension.test_attach_statements import connection  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("at 'yesterday'", 'at: invalid time "yesterday"'),
        ("at_version 'x'", 'at_version: invalid version "x"'),
        ("snapshot 'a/b'", 'snapshot: invalid snapshot name "a/b"'),
        ("mount_options '--absent'", "mount_options: unexpected argument '--absent'"),
        ("mount_options '--cache-size'", "mount_options: a value is required for '--cache-size"),
        ("mount_options '--no-lease=1'", "mount_options: unexpected value '1'"),
        ("mount_options '--peer-group=a'", "mount_options: the following required arguments"),
        ("writter true", 'Unrecognized option for attach "writter"'),
        ("writer true, takover true", 'Unrecognized option for attach "takover"'),
    ],
)
def test_wrong_option_is_an_invalid_argument(url, writer, connection, options, expected):
    for alias in ("first", "second"):
        with pytest.raises(duckdb.IOException, match=f"pailfs: invalid argument: {expected}"):
            connection.execute(f"ATTACH 'pailfs:{url}' AS db ({options})")
        # The next attempt finds a running daemon.
        connection.execute(f"ATTACH 'pailfs:{url}' AS {alias}")
    writer.execute("INSERT INTO items VALUES (1)")


def test_fenced_writer_names_its_volume(url, writer, open_writer):
    open_writer()
    for _ in range(2):
        with pytest.raises(pailfs.FencedError) as error:
            writer.execute("INSERT INTO items VALUES (1)")
        assert f"({url})" in str(error.value)


def test_restore_names_its_keyword(url, writer):
    with pytest.raises(pailfs.MountError, match="pass fence_writer=True"):
        pailfs.restore(url, at_version=writer.version)


@pytest.mark.parametrize("template", ["{}?s3_secret_access_key=VALUE", "s3://key:VALUE@bucket/v"])
def test_credential_in_a_url_is_no_argument_of_a_command(url, monkeypatch, template):
    commands, stock_run, invalid_url = [], subprocess.run, template.format(url)

    def record_command(command, **arguments):
        commands.append(" ".join(map(os.fspath, command)))
        return stock_run(command, **arguments)

    monkeypatch.setattr(subprocess, "run", record_command)
    for call in (pailfs.status, lambda branch_url: pailfs.create_branch(url, branch_url)):
        with pytest.raises(pailfs.MountError, match="credential") as error:
            call(invalid_url)
        assert "VALUE" not in str(error.value)
    assert len(commands) == 2
    assert "VALUE" not in str(commands)


def test_command_accepts_a_url_with_an_at_sign(url, open_writer):
    version = open_writer(f"{url}/user@example.com").version
    assert pailfs.status(f"{url}/user@example.com")["version"] >= version


@pytest.mark.parametrize("value", ["5", timedelta(seconds=5)])
def test_number_of_another_type_names_its_argument(writer, open_reader, value):
    reader = open_reader()
    for call, name in [
        (open_reader, "max_staleness"),
        (open_reader, "idle_timeout"),
        (reader.cursor, "max_staleness"),
        (reader.cursor, "min_version"),
    ]:
        with pytest.raises(TypeError, match=f"^{name} must be"):
            call(**{name: value})
