#include "writer/appended_keys.hpp"

#include "duckdb/execution/index/bound_index.hpp"
#include "duckdb/execution/index/index_lock.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

[[noreturn]] void ThrowKeyError(const ErrorData &error) {
	if (error.Type() == ExceptionType::CONSTRAINT) {
		throw ConstraintException(
		    "pailfs: conflict: PRIMARY KEY or UNIQUE constraint violation: duplicate key: %s "
		    "Another transaction has committed that key, or created its index; repeat this transaction",
		    error.RawMessage());
	}
	error.Throw();
}

class IndexCheck {
public:
	IndexCheck(shared_ptr<IndexEntry> entry_p, LocalTableStorage &rows)
	    : entry(std::move(entry_p)), deleted_keys(rows.delete_indexes.FindEntry(*entry)),
	      is_unique(entry->IsUnique() && rows.index_append_mode == IndexAppendMode::DEFAULT) {
		if (is_unique && !rows.append_indexes.FindEntry(*entry)) {
			TableIndexList unused_deletes;
			new_keys = make_uniq<TableIndexList>();
			entry->InitializeLocalIndexes(unused_deletes, *new_keys);
		}
	}

	void CheckRows(DataChunk &table_rows) {
		if (!is_unique) {
			ComputeKeys(table_rows);
			return;
		}
		try {
			entry->VerifyAppend(deleted_keys, table_rows, nullptr);
		} catch (std::exception &exception) {
			ThrowKeyError(ErrorData(exception));
		}
		if (new_keys) {
			auto error = new_keys->Append(nullptr, table_rows, row_count, IndexAppendMode::DEFAULT, optional_idx());
			row_count += NumericCast<row_t>(table_rows.size());
			if (error.HasError()) {
				error.Throw();
			}
		}
	}

private:
	void ComputeKeys(DataChunk &table_rows) {
		auto index = entry->GetReadHandle<BoundIndex>();
		DataChunk keys;
		keys.Initialize(Allocator::DefaultAllocator(), index->logical_types);
		const IndexLock lock(*index.operator->());
		index->ExecuteExpressions(table_rows, keys);
	}

	shared_ptr<IndexEntry> entry;
	shared_ptr<IndexEntry> deleted_keys;
	bool is_unique;
	// Set if the index is newer than the rows, which no statement has then compared with each other.
	unique_ptr<TableIndexList> new_keys;
	row_t row_count = 0;
};

} // namespace

void CheckAppendedKeys(DuckTransaction &transaction, LocalTableStorage &rows) {
	auto &table = rows.table_ref.get();
	auto &indexes = table.GetDataTableInfo()->GetIndexes();
	vector<IndexCheck> checks;
	for (auto entry : indexes.IndexEntries()) {
		if (entry->GetBindState() == IndexBindState::BOUND) {
			checks.emplace_back(entry, rows);
		}
	}
	if (checks.empty()) {
		return;
	}
	vector<StorageIndex> columns;
	for (auto column : indexes.GetIndexedColumns()) {
		columns.emplace_back(column);
	}
	DataChunk table_rows;
	table_rows.InitializeEmpty(table.GetTypes());
	for (auto &values : rows.GetCollection().Chunks(transaction, columns)) {
		for (idx_t index = 0; index < columns.size(); index++) {
			table_rows.data[columns[index].GetPrimaryIndex()].Reference(values.data[index]);
		}
		for (auto &check : checks) {
			check.CheckRows(table_rows);
		}
	}
}

} // namespace pailfs
