#include "patches/adbc_targets.hpp"

#include "common/host_calls.hpp"
#include "duckdb/main/database_manager.hpp"

namespace pailfs {
namespace {

constexpr const char *SET_OPTION_SYMBOL_PREFIX = "_ZN11duckdb_adbc18StatementSetOptionE";
// Precedes a schema or catalog that may have been set only for an earlier ingestion.
constexpr const char *OUTDATED_PREFIX = "pailfs_outdated:";
// An ingestion sets three names at most.
constexpr idx_t MAX_RECENT_OPTION_COUNT = 8;

struct OptionCopy {
	const char *name;
	// Identifies the option's key, since each key has its own call of `strdup`.
	void *return_address;
};

// The names that this thread has set since its last ingestion, the latest first.
thread_local std::array<OptionCopy, MAX_RECENT_OPTION_COUNT> recent_options;

// `StatementSetOption` calls no function of DuckDB, but copies the name of a table, schema or catalog.
char *CopyString(const char *value) {
	auto copy = strdup(value);
	if (IsAddressInFunction(__builtin_return_address(0), SET_OPTION_SYMBOL_PREFIX)) {
		std::copy_backward(recent_options.begin(), recent_options.end() - 1, recent_options.end());
		recent_options[0] = {copy, __builtin_return_address(0)};
	}
	return copy;
}

// Returns the index of `name` in `recent_options`, or MAX_RECENT_OPTION_COUNT if it is older.
idx_t GetOptionAge(const char *name) {
	auto has_name = [&](const OptionCopy &copy) { return copy.name == name; };
	return std::find_if(recent_options.begin(), recent_options.end(), has_name) - recent_options.begin();
}

// Returns whether a table was set before the option of age `age`. The option of age `table_age` is a table.
bool FollowsTable(idx_t age, idx_t table_age) {
	auto table_key = table_age < MAX_RECENT_OPTION_COUNT ? recent_options[table_age].return_address : nullptr;
	return table_key && std::any_of(recent_options.begin() + age, recent_options.end(),
	                                [&](const OptionCopy &copy) { return copy.return_address == table_key; });
}

bool IsOutdated(const char *name) {
	return name && StringUtil::StartsWith(name, OUTDATED_PREFIX);
}

void MarkOutdatedName(char *&name) {
	if (name && !IsOutdated(name)) {
		duckdb_free(std::exchange(name, strdup((OUTDATED_PREFIX + string(name)).c_str())));
	}
}

} // namespace

void ClearIngestionTarget(AdbcStatementLayout &statement) {
	if (statement.target_table) {
		duckdb_free(std::exchange(statement.target_table, nullptr));
		MarkOutdatedName(statement.target_schema);
		MarkOutdatedName(statement.target_catalog);
	}
}

bool ResolveIngestionTarget(ClientContext &context, AdbcStatementLayout &statement, const char *&catalog,
                            const char *&schema) {
	auto table_age = GetOptionAge(statement.target_table);
	auto resolve_name = [&](char *&option, const char *&name, const Identifier &default_name) {
		auto age = GetOptionAge(option);
		// `adbc_ingest` sets its arguments after a table, and a cursor sets its own options before.
		if (option && (age < table_age || FollowsTable(age, table_age))) {
			MarkOutdatedName(option);
		}
		// A client that binds again without setting the table continues with the same target.
		auto is_ambiguous = IsOutdated(option) && table_age < age;
		name = IsOutdated(option) ? option + strlen(OUTDATED_PREFIX) : option;
		return !is_ambiguous || default_name == Identifier(string(std::exchange(name, nullptr)));
	};
	lock_guard<mutex> guard(GetContextLock(context));
	auto has_catalog = resolve_name(statement.target_catalog, catalog, DatabaseManager::TryGetDefaultDatabase(context));
	// The driver takes a null schema for `main`, whatever the search path is.
	auto has_schema = resolve_name(statement.target_schema, schema, Identifier::DefaultSchema());
	recent_options = {};
	if (!has_catalog || !has_schema) {
		// A repetition of this execution is ambiguous too.
		recent_options[0].name = statement.target_table;
	}
	return has_catalog && has_schema;
}

void RegisterAdbcTargets(DatabaseInstance &instance) {
	RedirectHostCalls(instance, {{"strdup", reinterpret_cast<void *>(CopyString), nullptr}});
}

} // namespace pailfs
