#include "adapter/attach_names.hpp"

#include "adapter/statement_hooks.hpp"
#include "duckdb/execution/operator/schema/physical_attach.hpp"
#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/main/database_manager.hpp"
#include "patches/attach_lock.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

// The extension gets a copy of the plan's AttachInfo, in which DuckDB has replaced an empty name with its own default.
bool HasPlannedName(const PhysicalOperator &plan) {
	auto children = plan.GetChildren();
	return plan.type == PhysicalOperatorType::ATTACH ? !plan.Cast<PhysicalAttach>().info->name.empty()
	                                                 : std::any_of(children.begin(), children.end(), HasPlannedName);
}

} // namespace

AttachmentName::AttachmentName(ClientContext &context, AttachedDatabase &database, const AttachInfo &info,
                               const Options &parsed)
    : context(context), database(database), may_replace(info.on_conflict == OnCreateConflict::REPLACE_ON_CONFLICT),
      is_named_after_file(parsed.is_main_database()) {
	// The statement hooks plan a default name, but do not run for the main database, nor for an ATTACH that loads the
	// extension.
	auto &query = GetActiveQuery(context);
	auto has_name = query && query->prepared && HasPlannedName(query->prepared->physical_plan->Root());
	auto &file_system = FileSystem::GetFileSystem(context);
	if (!has_name && database.GetName() == AttachedDatabase::ExtractDatabaseName(info.path, file_system)) {
		database.SetName(DeriveDatabaseName(string(parsed.get_url())));
	}
	if (parsed.is_writer()) {
		// The names of files are not known yet, so such attaches share one lock.
		RequestAttachLock(context, is_named_after_file ? Identifier() : database.GetName(), string(parsed.get_url()));
	}
}

void AttachmentName::CheckNameIsFree() const {
	auto &name = database.GetName();
	auto is_attached = DatabaseManager::Get(context).GetDatabase(name) != nullptr;
	// A transaction keeps the name of a database that another connection has detached.
	if (is_attached ? !may_replace : bool(MetaTransaction::Get(context).GetReferencedDatabase(name))) {
		throw BinderException("Failed to attach database: database with name %s already exists", name);
	}
}

void AttachmentName::ApplyFileName(rust::Str file_name) const {
	if (is_named_after_file) {
		database.SetName(DeriveDatabaseName(string(file_name)));
	}
	CheckNameIsFree();
}

void AttachmentName::CheckDatabaseName(rust::Str file_name) const {
	try {
		ApplyFileName(file_name);
	} catch (std::exception &exception) {
		throw std::runtime_error(ErrorData(exception).RawMessage());
	}
}

} // namespace pailfs
