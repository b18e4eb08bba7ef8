"""Every interface gives a volume URL the same meaning."""

import json

import duckdb
import pytest

import pailfs
from e2e.commands import get_status, run_expecting_error, run_successfully
from e2e.support import read_bucket
from extension.attachments import attach_volume, fetch_row


def import_name(url, path):
    """Creates a volume whose table `names` has `url`."""
    with duckdb.connect(path) as connection:
        connection.execute("CREATE TABLE names AS SELECT ? AS name", [url])
    run_successfully("import", path, url)


@pytest.mark.parametrize("suffix", [" /", "\N{NO-BREAK SPACE}/"], ids=["space", "no-break-space"])
def test_slash_keeps_trailing_whitespace(store, url, suffix, open_reader, open_writer, tmp_path):
    spaced_url = url + suffix
    import_name(url, tmp_path / "plain.duckdb")
    import_name(spaced_url, tmp_path / "spaced.duckdb")
    plain_epoch = get_status(url)["epoch"]

    assert open_reader(spaced_url).execute("FROM names").fetchall() == [(spaced_url,)]
    assert open_writer(spaced_url).execute("FROM names").fetchall() == [(spaced_url,)]
    with attach_volume(spaced_url, tmp_path / "cache") as connection:
        assert fetch_row(connection, "FROM names") == (spaced_url,)
    assert get_status(spaced_url)["url"] == spaced_url
    assert get_status(url)["epoch"] == plain_epoch

    target_url = store.get_url("copy") + suffix
    run_successfully("copy", spaced_url, target_url)
    listed_urls = json.loads(run_successfully("list", f"s3://{store.bucket}", "--json"))
    assert sorted(listed_urls) == sorted([url, spaced_url, target_url])


def test_pasted_url_selects_the_same_volume(url, open_reader, tmp_path):
    import_name(url, tmp_path / "plain.duckdb")
    for pasted_url in (f" {url}/ \r\n", "\ufeff" + url.replace("s3", "S3", 1) + "//"):
        assert get_status(pasted_url)["url"] == url
        assert open_reader(pasted_url).execute("FROM names").fetchall() == [(url,)]


def test_command_and_writer_name_the_same_cause(store, url, open_writer, tmp_path):
    path = tmp_path / "source.duckdb"
    duckdb.connect(path).close()
    for mistyped_url, cause in [
        (f"\N{LEFT DOUBLE QUOTATION MARK}{url}", "quotation mark"),
        (f"pailfs:{url}", "only in a DuckDB path"),
        (f"{url}\N{ZERO WIDTH SPACE}", "invisible character"),
        (f"s3://{store.bucket} /", "a bucket name consists of"),
    ]:
        assert cause in run_expecting_error("import", path, mistyped_url)
        with pytest.raises(pailfs.MountError, match=cause):
            open_writer(mistyped_url)


def test_missing_volume_names_an_invisible_character(url, open_reader):
    pasted_url = f"{url}\N{ZERO WIDTH SPACE}"
    assert "U+200B" in run_expecting_error("verify", pasted_url)
    with pytest.raises(pailfs.MountError, match=r"does not exist.*U\+200B"):
        open_reader(pasted_url)


@pytest.mark.parametrize("suffix", ['"', "',"])
def test_trailing_delimiter_creates_no_volume(
    store, url, suffix, open_reader, open_writer, tmp_path
):
    import_name(url, tmp_path / "source.duckdb")
    objects = read_bucket(store)
    for open_volume in (open_writer, open_reader):
        with pytest.raises(pailfs.MountError, match=f"ends with the character {suffix[-1]}"):
            open_volume(url + suffix)
    assert not store.list_objects(f"volume{suffix}/manifest")

    # An earlier release has created such volumes.
    for key, body in objects.items():
        store.put_object(key.replace("volume/", f"volume{suffix}/", 1), body)
    open_writer(url + suffix).execute("INSERT INTO names VALUES ('new')")
    assert open_reader(url + suffix).execute("FROM names").fetchall() == [(url,), ("new",)]


def test_reader_takes_no_option_from_the_name_of_its_volume(
    store, url, open_reader, open_writer, tmp_path
):
    """In the path of an ATTACH, `%3F` before an option starts the query."""
    literal_url = f"{url}%3Fwriter=true"
    import_name(url, path := tmp_path / "source.duckdb")
    assert "start of its options" in run_expecting_error("import", path, literal_url)
    # An earlier release has created such volumes.
    for key, body in read_bucket(store).items():
        store.put_object(key.replace("volume/", "volume%3Fwriter=true/", 1), body)
    open_writer(url).execute("DELETE FROM names").close()
    epoch = get_status(literal_url)["epoch"]
    assert open_reader(literal_url).execute("FROM names").fetchall() == [(url,)]
    assert get_status(literal_url)["epoch"] == epoch


def test_listing_of_a_directory_has_the_url_of_each_volume(tmp_path):
    path, root_url = tmp_path / "source.duckdb", (tmp_path / "volumes").as_uri()
    duckdb.connect(path).close()
    urls = [f"{root_url}/{name}" for name in ["100%", "a b", "a%2520b"]]
    for url in urls:
        run_successfully("import", path, url)
    assert "control character %0A" in run_expecting_error("import", path, f"{root_url}/a%0Ab")
    assert json.loads(run_successfully("list", root_url, "--json")) == urls


def test_each_listed_directory_url_selects_its_volume_in_sql(tmp_path):
    root_directory = tmp_path / "volumes"
    names = [
        "a",
        "a?writer=true",
        "a%3Fat=now",
        "a&key=1",
        "year=1/why?",
        "a\nb/c",
        "\udcff/\udcfe",
    ]
    for index, name in enumerate(names):
        with duckdb.connect(path := tmp_path / f"{index}.duckdb") as connection:
            connection.execute(f"CREATE TABLE items AS SELECT {index}")
        run_successfully("import", path, (tmp_path / "new").as_uri())
        (root_directory / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "new").rename(root_directory / name)
    indexes = []
    for url in json.loads(run_successfully("list", root_directory.as_uri(), "--json")):
        with attach_volume(url, tmp_path / "cache") as connection:
            indexes += fetch_row(connection, "FROM items")
    assert sorted(indexes) == list(range(len(names)))
