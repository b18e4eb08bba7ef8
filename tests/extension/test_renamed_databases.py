"""After an ALTER DATABASE, no plan and no view of a reader reads another volume."""

import duckdb
import pytest

from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    wait_for_writer,
)

EXCHANGE_ALIASES = """ALTER DATABASE db SET ALIAS TO spare; ALTER DATABASE staging SET ALIAS TO db;
    ALTER DATABASE spare SET ALIAS TO staging"""
# Enough requests for a plan template.
REPEAT_COUNT = 12


@pytest.fixture
def writers(attach, url):
    return [
        attach(name, url=f"{url}-{name}", writer=True).execute(f"""
            CREATE TABLE prices AS SELECT '{name}' AS origin;
            CREATE VIEW current_prices AS FROM prices""")
        for name in ["first", "second"]
    ]


@pytest.fixture
def instance(attach, url, tmp_path, writers):
    """Has the volume `first` as `db`, and `second` as `staging`."""
    path = f"pailfs:{url}-second?cache_directory={tmp_path / 'reader'}"
    return attach("reader", url=f"{url}-first").execute(f"ATTACH '{path}' AS staging; USE memory")


def read_origins(connection, source):
    return {fetch_row(connection, f"FROM {source}")[0] for _ in range(REPEAT_COUNT)}


@pytest.mark.parametrize(("default", "source"), [("memory", "db.prices"), ("db", "prices")])
def test_transaction_with_an_old_alias_leaves_no_template(instance, default, source):
    transaction = instance.cursor().execute(f"USE {default}; BEGIN")
    fetch_row(transaction, f"FROM {source}")
    instance.execute(EXCHANGE_ALIASES)
    assert fetch_row(instance, "FROM staging.prices") == ("first",)
    assert read_origins(transaction, source) == {"first"}
    instance.execute(f"USE {default}")
    assert read_origins(instance, source) == {"second"}
    assert get_status(instance)["reuse"]["templates"]["miss_count"] > 0


def test_view_in_a_transaction_keeps_its_volume(instance):
    transaction = instance.cursor().execute("BEGIN")
    assert fetch_row(transaction, "FROM db.current_prices") == ("first",)
    instance.execute(EXCHANGE_ALIASES)
    assert fetch_row(instance, "FROM staging.current_prices") == ("first",)
    instance.execute(EXCHANGE_ALIASES)
    assert fetch_row(transaction, "FROM db.current_prices") == ("first",)


def test_view_fails_if_its_transaction_knows_the_other_volume_by_the_new_alias(instance):
    transaction = instance.cursor().execute("BEGIN")
    fetch_row(transaction, "FROM db.prices, staging.prices")
    instance.execute(EXCHANGE_ALIASES)
    assert fetch_row(transaction, "FROM db.current_prices") == ("first",)
    fetch_row(instance, "FROM staging.prices")
    assert fetch_row(transaction, "FROM db.prices") == ("first",)
    with pytest.raises(duckdb.TransactionException, match=r"renamed to .?staging"):
        transaction.execute("FROM db.current_prices")


def test_replays_after_an_exchange_change_their_own_volumes(instance, writers):
    instance.execute(EXCHANGE_ALIASES)
    for writer in writers:
        writer.execute("""CREATE TYPE size AS ENUM ('small'); CREATE MACRO get_one() AS 1;
            CREATE TABLE items (size size, id INTEGER DEFAULT get_one());
            CREATE INDEX ids ON items (id); ALTER TABLE prices ADD size size;
            CREATE VIEW sizes AS SELECT origin, size FROM prices""")
    for writer, origin in zip(writers[::-1], ["second", "first"], strict=True):
        wait_for_writer(instance, writer)
        assert fetch_row(instance, "FROM db.sizes") == (origin, None)
        instance.execute(EXCHANGE_ALIASES)
