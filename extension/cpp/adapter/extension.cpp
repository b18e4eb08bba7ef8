// The entry point, and `ATTACH 'pailfs:...'`.
#include "adapter/connection_state.hpp"
#include "adapter/extension_state.hpp"
#include "adapter/file_system.hpp"
#include "adapter/main_database.hpp"
#include "adapter/proxy_catalog.hpp"
#include "adapter/scan_optimizer.hpp"
#include "adapter/secrets.hpp"
#include "adapter/sql_functions.hpp"
#include "adapter/statement_hooks.hpp"
#include "adapter/verifier_pool.hpp"
#include "adapter/writer_catalog.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/main/extension_manager.hpp"
#include "duckdb/main/settings.hpp"
#include "duckdb/parser/parsed_data/attach_info.hpp"
#include "duckdb/storage/storage_options.hpp"
#include "tuning/checkpoint_merges.hpp"
#include "tuning/container_limits.hpp"
#include "workarounds/attach_lock.hpp"
#include "workarounds/guarded_writer.hpp"
#include "workarounds/statement_preparation.hpp"

namespace pailfs {
namespace {

// Returns the file that LOAD or INSTALL was given. The daemon's binary is beside it.
string FindExtensionPath(DatabaseInstance &instance) {
	auto info = ExtensionManager::Get(instance).GetExtensionInfo("pailfs");
	return info && info->install_info ? info->install_info->full_path : string();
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

// DuckDB would detect a name conflict only after a writer has fenced.
void CheckNameIsFree(ClientContext &context, const Identifier &name, const AttachInfo &info) {
	if (info.on_conflict != OnCreateConflict::REPLACE_ON_CONFLICT && DatabaseManager::Get(context).GetDatabase(name)) {
		throw BinderException("Failed to attach database: database with name %s already exists", name);
	}
}

unique_ptr<Catalog> AttachReader(ClientContext &context, AttachedDatabase &database, AttachInfo &info,
                                 AttachOptions &options, const Options &parsed) {
	auto is_access_mode = [](auto &entry) { return AttachOptions::OptionSetting(entry.first) == "access_mode"; };
	if (options.access_mode == AccessMode::READ_WRITE &&
	    std::any_of(info.options.begin(), info.options.end(), is_access_mode)) {
		throw InvalidInputException("pailfs: a reader cannot be READ_WRITE; to open the volume's writer, which fences "
		                            "any other, add ?writer=true to the path");
	}
	if (options.is_main_database) {
		ExcludeFromCacheAfterFork(*context.db);
	}
	database.SetReadOnlyDatabase();
	auto reader = CallRust([&] { return connect_reader(parsed); });
	if (parsed.is_main_database()) {
		database.SetName(DeriveDatabaseName(context, string(reader->get_database())));
	}
	// The pool takes DuckDB's own options, so that `duckdb_databases()` does not show an encryption key.
	auto pool =
	    std::make_shared<ReplicaPool>(*context.db, database.GetName(), std::exchange(options.options, {}), false);
	return make_uniq<ProxyCatalog>(database, info.path, string(parsed.get_url()), std::move(reader), std::move(pool));
}

unique_ptr<Catalog> AttachWriter(ClientContext &context, AttachedDatabase &database, AttachInfo &info,
                                 AttachOptions &options, const Options &parsed) {
	if (options.access_mode == AccessMode::READ_ONLY || options.recovery_mode != RecoveryMode::DEFAULT) {
		throw InvalidInputException("pailfs: writer=true cannot be combined with READ_ONLY or RECOVERY_MODE");
	}
	// DuckDB validates its own options only after the writer has fenced.
	auto validated_options = options.options;
	StorageOptions storage_options;
	storage_options.Initialize(validated_options);
	if (storage_options.encryption) {
		// Fails if the loaded cryptography can only read, which the trial open does not detect.
		context.db->GetEncryptionUtil(false);
	}
	ReplicaPool trial_pool(*context.db, database.GetName(), options.options, true);
	auto instance_id = CastPointerToValue(context.db.get());
	auto writer = CallRust([&] { return connect_writer(parsed, instance_id, trial_pool); });
	if (parsed.is_main_database()) {
		database.SetName(DeriveDatabaseName(context, string(writer->get_database())));
	}
	if (trial_pool.has_unreliable_wal) {
		trial_pool.TryCheckpoint(writer->get_directory(CreateCheckpointVerifier(database, options)));
	}
	auto catalog = make_uniq<WriterCatalog>(database, info.path, string(parsed.get_url()), std::move(writer), options);
	info.path = catalog->registration.GetPath();
	return std::move(catalog);
}

unique_ptr<Catalog> AttachVolume(optional_ptr<StorageExtensionInfo>, ClientContext &context, AttachedDatabase &database,
                                 const string &, AttachInfo &info, AttachOptions &options) {
	auto &config = DBConfig::GetConfig(context);
	if (!Settings::Get<EnableExternalAccessSetting>(config)) {
		throw PermissionException("pailfs: ATTACH is disabled, because enable_external_access is false");
	}
	auto parsed = TakeOptions(*context.db, info.path, options);
	ApplyMatchingSecret(context, *parsed);
	if (options.is_main_database) {
		SetDefaultSpillPath(*context.db, string(parsed->get_spill_path()));
	}
	// The statement hooks derive a default name, but do not run for the main database, nor for an ATTACH that loads the
	// extension.
	if (database.GetName() == AttachedDatabase::ExtractDatabaseName(info.path, FileSystem::GetFileSystem(context))) {
		database.SetName(DeriveDatabaseName(context, string(parsed->get_url())));
	}
	if (parsed->is_writer()) {
		AcquireAttachLock(context);
		context.InterruptCheck();
	}
	CheckNameIsFree(context, database.GetName(), info);
	// Only a main database changes the limits. Otherwise the instance is the host's, which has its own databases.
	if (options.is_main_database || parsed->is_main_database()) {
		FitIntoContainer(*context.db);
	}
	auto catalog = (parsed->is_writer() ? AttachWriter : AttachReader)(context, database, info, options, *parsed);
	if (parsed->is_main_database()) {
		SetMainDatabase(context, database.GetName());
	}
	return catalog;
}

unique_ptr<TransactionManager> CreateTransactionManager(optional_ptr<StorageExtensionInfo>, AttachedDatabase &database,
                                                        Catalog &catalog) {
	if (catalog.IsDuckCatalog()) {
		return make_uniq<GuardedWriterManager>(database, *catalog.Cast<WriterCatalog>().writer);
	}
	return catalog.Cast<ProxyCatalog>().CreateTransactionManager();
}

} // namespace
} // namespace pailfs

extern "C" __attribute__((visibility("default"))) void pailfs_duckdb_cpp_init(duckdb::ExtensionLoader &loader) {
	using namespace pailfs; // NOLINT(google-build-using-namespace)
	auto &instance = loader.GetDatabaseInstance();
	loader.SetDescription("Keeps a DuckDB database in an S3 bucket, with one writer and many readers");
	auto state = make_shared_ptr<ExtensionState>();
	auto extension = make_shared_ptr<MergeLimitExtension>();
	extension->attach = AttachVolume;
	extension->create_transaction_manager = CreateTransactionManager;
	extension->storage_info = state;
	StorageExtension::Register(instance.config, ProxyCatalog::TYPE, extension);
	ReplicaPool::RegisterStorageExtension(instance);
	RegisterFileSystem(instance, *state);
	RegisterConnectionCallback(instance);
	RegisterStatementPreparation(instance);
	RegisterStatementHooks(instance);
	RegisterScanOptimizer(instance);
	RegisterSqlFunctions(loader);
}
