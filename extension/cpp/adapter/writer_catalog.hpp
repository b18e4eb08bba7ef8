// A writer's catalog: an ordinary DuckDB database on the extension's file system.
#pragma once

#include "adapter/file_system.hpp"
#include "duckdb/catalog/duck_catalog.hpp"

namespace pailfs {

class WriterCatalog : public DuckCatalog {
public:
	WriterCatalog(AttachedDatabase &database, string path, string url, rust::Box<Writer> writer,
	              const AttachOptions &options);

	// DuckDB's recovery runs between these two calls.
	void Initialize(bool load_builtin) override;
	void FinalizeLoad(optional_ptr<ClientContext> context) override;
	unique_ptr<LogicalOperator> BindCreateIndex(Binder &binder, CreateStatement &statement, TableCatalogEntry &table,
	                                            unique_ptr<LogicalOperator> scan) override;
	// A statement that uses or lists this catalog's entries calls one of these, also if it was prepared earlier or is
	// inside a transaction. Both wait until the writer's epoch is confirmed.
	optional_idx GetCatalogVersion(ClientContext &context) override;
	void ScanSchemas(ClientContext &context, std::function<void(SchemaCatalogEntry &)> callback) override;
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
