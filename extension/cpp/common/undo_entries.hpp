// Lists what a transaction has changed, from its undo buffer.
#pragma once

#include "common.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "duckdb/transaction/local_storage.hpp"

namespace pailfs {

// Calls `callback` with the type and the payload of each change, in order.
void ScanUndoEntries(DuckTransaction &transaction, const std::function<void(UndoFlags, data_ptr_t)> &callback);

// Calls `callback` with the replaced entry and the extra data of each catalog change, in order.
void ScanCatalogEntries(DuckTransaction &transaction, const std::function<void(CatalogEntry &, data_ptr_t)> &callback);

// Returns the ALTER in the `extra_data` of a change whose old and new entry are both tables.
unique_ptr<ParseInfo> DeserializeAlterInfo(data_ptr_t extra_data);

// Returns each version of a table that `transaction` has created, by a CREATE or an ALTER.
vector<reference<DuckTableEntry>> ListChangedTables(DuckTransaction &transaction);

// Returns the rows that the commit of `transaction` appends, for each table that gets any.
vector<shared_ptr<LocalTableStorage>> ListAppends(DuckTransaction &transaction);

} // namespace pailfs
