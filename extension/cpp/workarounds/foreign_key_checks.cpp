#include "workarounds/foreign_key_checks.hpp"

#include "adapter/undo_entries.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/transaction/delete_info.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

bool HasForeignKey(const DuckTableEntry &table) {
	auto &constraints = table.GetConstraints();
	return std::any_of(constraints.begin(), constraints.end(),
	                   [](auto &constraint) { return constraint->type == ConstraintType::FOREIGN_KEY; });
}

} // namespace

bool ChangesForeignKeys(DuckTransaction &transaction) {
	bool has_change = false;
	for (auto &local_table : GetLocalTables(transaction.GetLocalStorage()).GetEntries()) {
		has_change |= local_table->table_entry && HasForeignKey(*local_table->table_entry);
	}
	ScanUndoEntries(transaction, [&](UndoFlags type, data_ptr_t payload) {
		has_change |= type == UndoFlags::DELETE_TUPLE && HasForeignKey(*reinterpret_cast<DeleteInfo *>(payload)->table);
	});
	return has_change;
}

} // namespace pailfs
