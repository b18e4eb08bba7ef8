#include "patches/collated_keys.hpp"

#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/function/create_sort_key.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "duckdb/planner/expression_binder.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/table/data_table_info.hpp"
#include "duckdb/storage/table_io_manager.hpp"
#include "replay/stored_key_scans.hpp"

#include <optional>
#include <set>

namespace pailfs {
namespace {

bool HasCollation(const unique_ptr<Expression> &key) {
	return !StringType::GetCollation(key->GetReturnType()).empty();
}

// Applies the collations of an index's keys to their values.
struct KeyCollations {
	shared_ptr<ClientContext> context;
	Expressions expressions;
};

// Returns nothing if all `keys` compare bytes.
std::optional<KeyCollations> BindCollations(DatabaseInstance &instance, const Expressions &keys) {
	if (std::none_of(keys.begin(), keys.end(), HasCollation)) {
		return std::nullopt;
	}
	// A connection that commits has no transaction, which the lookup of a collation needs.
	KeyCollations result {make_shared_ptr<ClientContext>(instance.shared_from_this()), {}};
	bool has_function = false;
	result.context->RunFunctionInTransaction([&] {
		for (auto &key : keys) {
			auto &type = key->GetReturnType();
			auto &value =
			    result.expressions.emplace_back(make_uniq<BoundReferenceExpression>(type, result.expressions.size()));
			has_function |= HasCollation(key) && ExpressionBinder::PushCollation(*result.context, value, type);
		}
	});
	return has_function ? std::optional(std::move(result)) : std::nullopt;
}

vector<string> EncodeKeys(DataChunk &keys) {
	vector<string> encoded_keys(keys.size());
	Vector sort_keys(LogicalType::BLOB);
	const OrderModifiers order(OrderType::ASCENDING, OrderByNullType::NULLS_LAST);
	CreateSortKeyHelpers::CreateSortKey(keys, vector<OrderModifiers>(keys.ColumnCount(), order), sort_keys);
	for (auto key : sort_keys.Values<string_t>()) {
		encoded_keys[key.GetIndex()] = key.GetValue().GetString();
	}
	for (auto &column : keys.data) {
		auto validity = column.Validity();
		for (idx_t row = 0; row < keys.size(); row++) {
			if (!validity.IsValid(row)) {
				encoded_keys[row].clear();
			}
		}
	}
	return encoded_keys;
}

hash_t HashKey(const string &key) {
	return Hash(key.data(), key.size());
}

using HashFilter = std::function<bool(hash_t)>;

KeyHashes::const_iterator FindFirstHash(const KeyHashes &hashes, hash_t collated_hash) {
	return std::lower_bound(hashes.begin(), hashes.end(), std::pair(collated_hash, hash_t(0)));
}

// DuckDB does not count the hashes, so they get an eighth of `memory_limit`.
idx_t GetMaxHashCount(DataTable &table) {
	return MaxValue<idx_t>(BufferManager::GetBufferManager(table.db).GetMaxMemory() / 8 / sizeof(KeyHashes::value_type),
	                       1);
}

struct ScannedKey {
	const string &collated;
	const string &exact;
	DataChunk &values;
	idx_t row;

	string FormatValues() const {
		vector<string> parts;
		for (auto &column : values.data) {
			parts.push_back(column.GetValue(row).ToString());
		}
		return StringUtil::Join(parts, ", ");
	}
};

// Compares the keys of one index, in the rows that `table` would have if `transaction` committed now.
class CollationCheck {
public:
	CollationCheck(DuckTransaction &transaction, DataTable &table, const Identifier &index_name,
	               const vector<column_t> &columns, const Expressions &keys, KeyCollations collations)
	    : transaction(transaction), table(table), local_rows(transaction.GetLocalStorage().GetStorage(table)),
	      definition(index_name, IndexConstraintType::NONE, columns, TableIOManager::Get(table), keys, table.db),
	      collations(std::move(collations)) {
	}

	// Omits the keys whose collated hash `filter` rejects.
	KeyHashes HashRows(RowGroupCollection &rows, transaction_t transaction_id, const HashFilter &filter = nullptr) {
		KeyHashes hashes;
		hashes.reserve(filter ? 0 : rows.GetTotalRows());
		ScanKeys(rows, transaction_id, [&](const ScannedKey &key) {
			if (auto hash = HashKey(key.collated); !filter || filter(hash)) {
				hashes.emplace_back(hash, HashKey(key.exact));
			}
		});
		std::sort(hashes.begin(), hashes.end());
		hashes.erase(std::unique(hashes.begin(), hashes.end()), hashes.end());
		return hashes;
	}

	KeyHashes HashLocalRows(const HashFilter &filter = nullptr) {
		return local_rows ? HashRows(local_rows->GetCollection(), transaction.GetTransactionId(), filter) : KeyHashes();
	}

	// Throws for two keys that only the collation makes equal, if one of them is in `candidates`, which `hashes`
	// includes. With `accepts_committed_keys`, one of them must also be new.
	void CheckKeys(const KeyHashes &candidates, const KeyHashes &hashes, bool accepts_committed_keys) {
		unordered_set<hash_t> shared_hashes;
		for (auto &candidate : candidates) {
			auto next = FindFirstHash(hashes, candidate.first) + 1;
			if (next != hashes.end() && next->first == candidate.first) {
				shared_hashes.insert(candidate.first);
			}
		}
		if (!shared_hashes.empty()) {
			CompareKeys(shared_hashes, accepts_committed_keys);
		}
	}

private:
	void CompareKeys(const unordered_set<hash_t> &shared_hashes, bool accepts_committed_keys) {
		std::set<string> committed_keys;
		if (accepts_committed_keys) {
			ScanKeys(*table.GetRowGroupCollection(), MAX_TRANSACTION_ID, [&](const ScannedKey &key) {
				if (shared_hashes.count(HashKey(key.collated)) > 0) {
					committed_keys.insert(key.exact);
				}
			});
		}
		// The first key for each collated one, and its text.
		unordered_map<string, std::pair<string, string>> first_keys;
		auto check_key = [&](const ScannedKey &key) {
			if (shared_hashes.count(HashKey(key.collated)) == 0) {
				return;
			}
			auto &[first_key, text] = first_keys.try_emplace(key.collated, key.exact, key.FormatValues()).first->second;
			if (first_key != key.exact && committed_keys.count(first_key) + committed_keys.count(key.exact) < 2) {
				throw ConstraintException(
				    "pailfs: Duplicate key \"%s\" violates a PRIMARY KEY or UNIQUE constraint of table %s, since its "
				    "collation makes it equal to \"%s\"; change one of them, or declare the key without COLLATE",
				    key.FormatValues(), table.GetTableName(), text);
			}
		};
		ScanKeys(*table.GetRowGroupCollection(), transaction.GetTransactionId(), check_key);
		if (local_rows) {
			ScanKeys(local_rows->GetCollection(), transaction.GetTransactionId(), check_key);
		}
	}

	// Omits keys with a NULL.
	void ScanKeys(RowGroupCollection &rows, transaction_t transaction_id,
	              const std::function<void(const ScannedKey &)> &callback) {
		ScanIndexedColumns(definition, rows, transaction_id, [&](DataChunk &table_rows, Vector &) {
			DataChunk values;
			values.Initialize(Allocator::DefaultAllocator(), definition.logical_types);
			definition.ExecuteExpressions(table_rows, values);
			auto exact = EncodeKeys(values),
			     collated = ComputeKeys(*collations.context, collations.expressions, values);
			for (idx_t row = 0; row < values.size(); row++) {
				if (!exact[row].empty()) {
					callback({collated[row], exact[row], values, row});
				}
			}
		});
	}

	DuckTransaction &transaction;
	DataTable &table;
	optional_ptr<LocalTableStorage> local_rows;
	// An empty index, whose expressions no other thread executes.
	const ART definition;
	const KeyCollations collations;
};

unique_ptr<CollationCheck> CreateCheck(DuckTransaction &transaction, DataTable &table, const Identifier &index_name,
                                       const vector<column_t> &columns, const Expressions &keys) {
	auto collations = BindCollations(table.db.GetDatabase(), keys);
	return collations ? make_uniq<CollationCheck>(transaction, table, index_name, columns, keys, std::move(*collations))
	                  : nullptr;
}

unique_ptr<CollationCheck> CreateCheck(DuckTransaction &transaction, DataTable &table, IndexEntry &entry) {
	if (entry.GetBindState() != IndexBindState::BOUND || !entry.IsUnique()) {
		return nullptr;
	}
	auto index = entry.GetReadHandle<BoundIndex>();
	return CreateCheck(transaction, table, index->name, index->GetColumnIds(), index->unbound_expressions);
}

void MergeHashes(KeyHashes &hashes, const KeyHashes &new_hashes) {
	KeyHashes missing_hashes;
	std::copy_if(new_hashes.begin(), new_hashes.end(), std::back_inserter(missing_hashes),
	             [&](auto &key) { return !std::binary_search(hashes.begin(), hashes.end(), key); });
	if (auto size = hashes.size() + missing_hashes.size(); size > hashes.capacity()) {
		hashes.reserve(size + size / 8);
	}
	auto middle = hashes.insert(hashes.end(), missing_hashes.begin(), missing_hashes.end());
	std::inplace_merge(hashes.begin(), middle, hashes.end());
}

} // namespace

vector<string> ComputeKeys(ClientContext &context, const Expressions &key, DataChunk &rows) {
	vector<LogicalType> types;
	for (auto &part : key) {
		types.push_back(part->GetReturnType());
	}
	DataChunk values;
	values.Initialize(Allocator::DefaultAllocator(), types);
	ExpressionExecutor(context, key).Execute(rows, values);
	return EncodeKeys(values);
}

void CheckNewCollatedIndex(DuckTransaction &transaction, PhysicalCreateIndex &build) {
	auto &table = build.table.GetStorage();
	auto type = build.info->constraint_type;
	if (type != IndexConstraintType::UNIQUE && type != IndexConstraintType::PRIMARY) {
		return;
	}
	auto check =
	    CreateCheck(transaction, table, build.info->GetIndexName(), build.storage_ids, build.unbound_expressions);
	auto pass_count = check ? table.GetTotalRows() / GetMaxHashCount(table) + 1 : 0;
	for (idx_t pass = 0; pass < pass_count; pass++) {
		transaction.context.lock()->InterruptCheck();
		auto is_in_pass = [&](hash_t hash) { return hash % pass_count == pass; };
		auto hashes = check->HashRows(*table.GetRowGroupCollection(), transaction.GetTransactionId(), is_in_pass);
		MergeHashes(hashes, check->HashLocalRows(is_in_pass));
		check->CheckKeys(hashes, hashes, false);
	}
}

void CollatedKeys::CheckAppendedRows(DuckTransaction &transaction, LocalTableStorage &rows) {
	for (auto index = indexes.begin(); index != indexes.end();) {
		index = index->second.entry.expired() ? indexes.erase(index) : std::next(index);
	}
	auto &table = rows.table_ref.get();
	vector<shared_ptr<IndexEntry>> entries;
	// The scans below must not hold the list's lock, which queries need.
	for (auto entry : table.GetDataTableInfo()->GetIndexes().IndexEntries()) {
		entries.push_back(entry);
	}
	for (auto &entry : entries) {
		auto check = CreateCheck(transaction, table, *entry);
		if (!check) {
			continue;
		}
		auto &committed_rows = *table.GetRowGroupCollection();
		auto new_hashes = check->HashLocalRows();
		auto cached = indexes.extract(entry->GetIndexOid());
		auto free_count = static_cast<int64_t>(GetMaxHashCount(table) - new_hashes.size());
		for (auto &other : indexes) {
			free_count -= static_cast<int64_t>(other.second.hashes.size());
		}
		auto can_cache = static_cast<int64_t>(table.GetTotalRows()) <= free_count;
		// The last two conditions bound the hashes of deleted keys.
		auto can_reuse = cached && cached.mapped().hashes.size() <= 2 * table.GetTotalRows() &&
		                 static_cast<int64_t>(cached.mapped().hashes.size()) <= free_count;
		auto hashes = can_reuse ? std::move(cached.mapped().hashes) : KeyHashes();
		cached = {};
		if (!can_reuse) {
			HashFilter is_new = [&](hash_t hash) {
				auto match = FindFirstHash(new_hashes, hash);
				return match != new_hashes.end() && match->first == hash;
			};
			hashes = check->HashRows(committed_rows, MAX_TRANSACTION_ID, can_cache ? nullptr : is_new);
		}
		MergeHashes(hashes, new_hashes);
		if (can_reuse || can_cache) {
			auto &index = indexes[entry->GetIndexOid()] = {entry, std::move(hashes)};
			check->CheckKeys(new_hashes, index.hashes, true);
		} else {
			check->CheckKeys(new_hashes, hashes, true);
		}
	}
}

} // namespace pailfs
