"""`Connection::Commit` of DuckDB's C++ API, as link-time optimization compiles it."""

import pytest

from clients import test_cpp_api
from clients.test_cpp_api import open_client  # noqa: F401
from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if

pytestmark = KNOWN_ISSUE

# The bodies of `Connection::Commit` and `Connection::Rollback`, inlined into one function.
INLINED_CLIENT_SOURCE = """
#include <cstdint>
#include <stdexcept>
#include <string>

namespace duckdb {
enum class TransactionType : uint8_t { COMMIT = 2, ROLLBACK };
enum class TransactionInvalidationPolicy : uint8_t {};
struct alignas(16) TransactionInfo {
    TransactionInfo(TransactionType, TransactionInvalidationPolicy = {}, bool = false);
    char fields[256] = {};
};
struct ClientContext {
    void RunTransactionStatement(const TransactionInfo &);
};
}

extern "C" const char *end_transaction(duckdb::ClientContext **connection, int should_commit) {
    using namespace duckdb;
    static std::string message;
    TransactionInfo commit(TransactionType::COMMIT), rollback(TransactionType::ROLLBACK);
    try {
        (*connection)->RunTransactionStatement(should_commit ? commit : rollback);
        return "";
    } catch (std::exception &error) {
        return (message = error.what()).c_str();
    }
}
"""


@pytest.fixture(autouse=True)
def inline_methods(monkeypatch):
    monkeypatch.setattr(test_cpp_api, "CLIENT_SOURCE", INLINED_CLIENT_SOURCE)


def test_inlined_commit_of_an_aborted_transaction_fails(client, open_reader):
    assert client.try_query("BEGIN; INSERT INTO db.items VALUES (1)")
    assert client.end_transaction(should_commit=True) == ""
    assert client.try_query("BEGIN; INSERT INTO db.items VALUES (2)")
    assert not client.try_query("SELECT error('failed')")
    error = client.end_transaction(should_commit=True)
    assert open_reader().execute("FROM items").fetchall() == [(1,)]
    report_symptom_if(error == "", "Commit has returned, and the row is not saved")
    assert "the commit is not saved" in error
