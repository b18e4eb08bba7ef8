// The entry point, and `ATTACH 'pailfs:...'`.
#include "adapter/attach_names.hpp"
#include "adapter/attach_permissions.hpp"
#include "adapter/connection_state.hpp"
#include "adapter/default_database.hpp"
#include "adapter/extension_state.hpp"
#include "adapter/file_system.hpp"
#include "adapter/inherited_instances.hpp"
#include "adapter/plan_cache.hpp"
#include "adapter/proxy_catalog.hpp"
#include "adapter/scan_optimizer.hpp"
#include "adapter/secrets.hpp"
#include "adapter/snapshot_binding.hpp"
#include "adapter/spill_files.hpp"
#include "adapter/sql_functions.hpp"
#include "adapter/statement_hooks.hpp"
#include "adapter/storage_option_checks.hpp"
#include "adapter/verifier_pool.hpp"
#include "adapter/writer_catalog.hpp"
#include "common/cancellation.hpp"
#include "duckdb/main/extension_manager.hpp"
#include "duckdb/parser/parsed_data/attach_info.hpp"
#include "patches/attach_lock.hpp"
#include "patches/copied_triggers.hpp"
#include "patches/hash_indexes.hpp"
#include "patches/ignored_conflicts.hpp"
#include "patches/segment_flushes.hpp"
#include "patches/string_bounds.hpp"
#include "replay/index_session.hpp"
#include "replay/retained_columns.hpp"
#include "reuse/calling_thread.hpp"
#include "reuse/levers.hpp"
#include "reuse/name_lookups.hpp"
#include "reuse/parsed_statements.hpp"
#include "reuse/planning_shortcuts.hpp"
#include "reuse/short_plans.hpp"
#include "tuning/checkpoint_merges.hpp"
#include "tuning/container_limits.hpp"
#include "tuning/wal_limit.hpp"
#include "writer/statement_preparation.hpp"

namespace pailfs {
namespace {

// Returns the file that LOAD or INSTALL was given. The daemon's binary is beside it. Returns an empty string for a
// repository's extension, because the signature does not cover the files beside it.
string FindExtensionPath(DatabaseInstance &instance) {
	auto info = ExtensionManager::Get(instance).GetExtensionInfo("pailfs");
	auto has_path = info && info->install_info && info->install_info->mode != ExtensionInstallMode::REPOSITORY;
	return has_path ? info->install_info->full_path : string();
}

// Removes the options that are not DuckDB's own from `options`, and parses them with the path.
rust::Box<Options> TakeOptions(DatabaseInstance &instance, const string &path, AttachOptions &options) {
	rust::Vec<OptionValue> values;
	for (auto entry = options.options.begin(); entry != options.options.end();) {
		auto name = StringUtil::Lower(entry->first);
		if (!is_option_name(name)) {
			++entry;
			continue;
		}
		auto &value = entry->second;
		auto is_list = value.type().id() == LogicalTypeId::LIST && !value.IsNull();
		for (auto &element : is_list ? ListValue::GetChildren(value) : vector<Value> {value}) {
			if (!element.IsNull()) {
				values.push_back({name, element.ToString()});
			}
		}
		entry = options.options.erase(entry);
	}
	return CallRust([&] { return parse_options(path, std::move(values), FindExtensionPath(instance)); });
}

// One ATTACH of a volume.
struct Request {
	const Options &parsed;
	const AttachmentName &name;
	// An ATTACH OR REPLACE keeps the attachment if it has this path, and no options. Empty if none does.
	string equivalent_path;
};

unique_ptr<Catalog> AttachReader(ClientContext &context, AttachedDatabase &database, AttachInfo &info,
                                 AttachOptions &options, const Request &request) {
	auto &parsed = request.parsed;
	auto is_access_mode = [](auto &entry) { return AttachOptions::OptionSetting(entry.first) == "access_mode"; };
	if (options.access_mode == AccessMode::READ_WRITE &&
	    std::any_of(info.options.begin(), info.options.end(), is_access_mode)) {
		throw InvalidInputException("pailfs: a reader cannot be READ_WRITE; to open the volume's writer, which fences "
		                            "any other, add ?writer=true to the path");
	}
	database.SetReadOnlyDatabase();
	auto reader = CallRust([&] { return connect_reader(parsed); });
	request.name.ApplyFileName(reader->get_database());
	// The pool takes DuckDB's own options, so that `duckdb_databases()` does not show an encryption key.
	auto pool =
	    std::make_shared<ReplicaPool>(*context.db, database.GetName(), std::exchange(options.options, {}), false);
	return make_uniq<ProxyCatalog>(database, request.equivalent_path, string(parsed.get_url()), std::move(reader),
	                               std::move(pool));
}

unique_ptr<Catalog> AttachWriter(ClientContext &context, AttachedDatabase &database, AttachInfo &info,
                                 AttachOptions &options, const Request &request) {
	auto &parsed = request.parsed;
	if (options.access_mode == AccessMode::READ_ONLY || options.recovery_mode != RecoveryMode::DEFAULT) {
		throw InvalidInputException("pailfs: writer=true cannot be combined with READ_ONLY or RECOVERY_MODE");
	}
	CheckStorageOptions(*context.db, options.options);
	ReplicaPool trial_pool(*context.db, database.GetName(), options.options, true);
	auto instance_id = CastPointerToValue(context.db.get());
	auto writer = CallRust([&] {
		WriterTrialScope scope;
		return connect_writer(parsed, instance_id, trial_pool, request.name);
	});
	request.name.ApplyFileName(writer->get_database());
	if (trial_pool.has_unreliable_wal || trial_pool.has_unrecorded_index) {
		trial_pool.TryCheckpoint(writer->get_directory(CreateCheckpointVerifier(database, options)));
	}
	auto catalog = make_uniq<WriterCatalog>(database, request.equivalent_path, string(parsed.get_url()),
	                                        std::move(writer), options);
	catalog->attaching_connection_id = context.GetConnectionId();
	info.path = catalog->registration.GetPath();
	return std::move(catalog);
}

unique_ptr<Catalog> AttachVolume(optional_ptr<StorageExtensionInfo>, ClientContext &context, AttachedDatabase &database,
                                 const string &, AttachInfo &info, AttachOptions &options) {
	// The open of a main database runs in no query, so the thread would still follow its previous connection.
	EnableCancellation(context);
	auto option_count = options.options.size();
	auto parsed = TakeOptions(*context.db, info.path, options);
	CheckAttachPermissions(*context.db, *parsed);
	CheckOptionNames(options.options);
	// A snapshot's name or an age can select another version later.
	auto is_defined_by_path = options.options.size() == option_count && !parsed->has_fixed_version();
	ApplyMatchingSecret(context, *parsed);
	if (options.is_main_database) {
		SetDefaultSpillDirectory(*context.db, create_spill_directory(parsed->get_cache_directory()));
	}
	RegisterForFork(*context.db, options.is_main_database && !parsed->is_writer());
	AttachmentName name(context, database, info, *parsed);
	if (parsed->is_writer()) {
		AcquireAttachLock(context);
		context.InterruptCheck();
	}
	if (!parsed->is_main_database()) {
		name.CheckNameIsFree();
	}
	// Only a main database changes the limits. Otherwise the instance is the host's, which has its own databases.
	if (options.is_main_database || parsed->is_main_database()) {
		FitIntoContainer(*context.db);
	}
	Request request {*parsed, name, is_defined_by_path ? info.path : ""};
	auto catalog = (parsed->is_writer() ? AttachWriter : AttachReader)(context, database, info, options, request);
	if (parsed->is_main_database()) {
		SetMainDatabase(context, database.GetName());
	}
	return catalog;
}

unique_ptr<TransactionManager> CreateTransactionManager(optional_ptr<StorageExtensionInfo>, AttachedDatabase &,
                                                        Catalog &catalog) {
	if (catalog.IsDuckCatalog()) {
		return catalog.Cast<WriterCatalog>().CreateTransactionManager();
	}
	return catalog.Cast<ProxyCatalog>().CreateTransactionManager();
}

} // namespace
} // namespace pailfs

extern "C" void pailfs_load_extension(duckdb::ExtensionLoader &loader) {
	using namespace pailfs; // NOLINT(google-build-using-namespace)
	auto &instance = loader.GetDatabaseInstance();
	loader.SetDescription("Keeps a DuckDB database in an S3 bucket, with one writer and many readers");
	auto state = make_shared_ptr<ExtensionState>();
	auto extension = make_shared_ptr<MergeLimitExtension>(CorrectStringBounds);
	extension->attach = AttachVolume;
	extension->create_transaction_manager = CreateTransactionManager;
	extension->storage_info = state;
	StorageExtension::Register(instance.config, ProxyCatalog::TYPE, extension);
	ReplicaPool::RegisterStorageExtension(instance);
	RegisterFileSystem(instance, *state);
	RegisterConnectionCallback(instance);
	RegisterIgnoredConflicts(instance);
	RegisterStatementPreparation(instance);
	RegisterWalLimitSetting(instance);
	RegisterReuseSettings(instance);
	ObserveVariableReads(instance);
	RegisterStatementHooks(instance);
	RegisterScanOptimizer(instance);
	RegisterCallingThreadExecution(instance);
	RegisterParsedStatements(instance);
	RegisterPlanningShortcuts(instance);
	RegisterShortPlans(instance);
	RegisterPlanCache(instance);
	RegisterSnapshotBinding(instance);
	InterceptSegmentFlushes(instance);
	RetainedColumns::RegisterHooks(instance);
	EnableHashIndexes(instance);
	RegisterTriggerCopies(instance);
	RegisterSqlFunctions(loader);
}

// In a release, loader/loader.cpp overrides this entry point.
extern "C" __attribute__((visibility("default"), weak)) void pailfs_duckdb_cpp_init(duckdb::ExtensionLoader &loader) {
	pailfs_load_extension(loader);
}
