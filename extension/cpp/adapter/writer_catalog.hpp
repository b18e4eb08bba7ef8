// A writer's catalog: an ordinary DuckDB database on the extension's file system.
#pragma once

#include "adapter/file_system.hpp"
#include "duckdb/catalog/duck_catalog.hpp"

namespace pailfs {

class WriterCatalog : public DuckCatalog {
public:
	WriterCatalog(AttachedDatabase &database, string path, string url, rust::Box<Writer> writer);

	// DuckDB's recovery runs between these two calls.
	void Initialize(bool load_builtin) override;
	void FinalizeLoad(optional_ptr<ClientContext> context) override;
	unique_ptr<LogicalOperator> BindCreateIndex(Binder &binder, CreateStatement &statement, TableCatalogEntry &table,
	                                            unique_ptr<LogicalOperator> scan) override;
	string GetDBPath() override;
	bool HasConflictingAttachOptions(const string &new_path, const AttachOptions &options) override;
	~WriterCatalog() override;

	rust::Box<Writer> writer;
	DirectoryRegistration registration;

private:
	string path;
	string url;
};

} // namespace pailfs
