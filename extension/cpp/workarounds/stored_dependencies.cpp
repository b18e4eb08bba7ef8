#include "workarounds/stored_dependencies.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/catalog/catalog_entry/dependency/dependency_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/duck_catalog.hpp"
#include "duckdb/execution/operator/schema/physical_alter.hpp"
#include "duckdb/parser/parsed_data/alter_table_info.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

// The dependency manager's graph, as `view` sees it.
struct DependencyGraph {
	DependencyGraph(AttachedDatabase &database, transaction_t transaction_id, VisibilityBound bound)
	    : manager(*database.GetCatalog().GetDependencyManager()), view(database.GetDatabase(), transaction_id, bound) {
	}

	optional_ptr<CatalogEntry> FindEntry(const CatalogEntryInfo &info) {
		return (manager.*GetSubjectLookup())(view, info);
	}

	LogicalDependencyList ListSubjects(CatalogEntry &entry) {
		LogicalDependencyList subjects;
		(manager.*GetSubjectScan())(view, DependencyManager::GetLookupProperties(entry), [&](DependencyEntry &edge) {
			LogicalDependency subject(nullptr, edge.Subject().entry, entry.ParentCatalog().GetName());
			subject.flags = edge.Dependent().flags;
			subjects.AddDependency(subject);
		});
		return subjects;
	}

	bool HasPath(CatalogEntry &source, CatalogEntry &target, catalog_entry_set_t &visited) {
		if (&source == &target) {
			return true;
		}
		auto subjects = visited.insert(source).second ? ListSubjects(source) : LogicalDependencyList();
		return std::any_of(subjects.Set().begin(), subjects.Set().end(), [&](auto &subject) {
			auto entry = FindEntry(subject.entry);
			return entry && HasPath(*entry, target, visited);
		});
	}

	DependencyManager &manager;
	CatalogTransaction view;
};

void MergeEntryDependencies(DependencyGraph &graph, StandardEntry &entry) {
	auto enforced = graph.ListSubjects(entry);
	LogicalDependencyList missing, merged;
	for (auto &dependency : entry.dependencies.Set()) {
		auto subject = graph.FindEntry(dependency.entry);
		if (subject && subject.get() != &entry && !enforced.Contains(*subject)) {
			missing.AddDependency(*subject, dependency.flags);
			merged.AddDependency(*subject, dependency.flags);
		}
	}
	(graph.manager.*GetDependencyAddition())(graph.view, entry, missing);
	// An older format stores no flags, and an ownership would become a plain dependency.
	auto has_flags = StorageManager::Get(entry.ParentCatalog()).GetStorageVersion() >= StorageVersion::V2_0_0;
	for (auto &dependency : enforced.Set()) {
		if (has_flags || dependency.flags.IsBlocking() || !dependency.flags.IsOwnedBy()) {
			merged.AddDependency(dependency);
		}
	}
	entry.dependencies = std::move(merged);
}

struct PhysicalOwnershipChange : PhysicalAlter {
	using PhysicalAlter::PhysicalAlter;

	SourceResultType GetDataInternal(ExecutionContext &context, DataChunk &chunk,
	                                 OperatorSourceInput &input) const override {
		auto &change = info->Cast<ChangeOwnershipInfo>();
		auto &catalog = context.client.ActiveTransaction().ModifiedDatabase()->GetCatalog();
		auto transaction = catalog.GetCatalogTransaction(context.client);
		auto schema = catalog.GetSchema(transaction, change.owner_schema, OnEntryNotFound::RETURN_NULL);
		for (auto type : {CatalogType::TABLE_ENTRY, CatalogType::SEQUENCE_ENTRY}) {
			if (auto owner = schema ? schema->GetEntry(transaction, type, change.owner_name) : nullptr) {
				SetCommentInfo same_comment(owner->type, schema->GetQualifiedName(owner->name), owner->comment,
				                            OnEntryNotFound::THROW_EXCEPTION);
				schema->Alter(transaction, same_comment);
				break;
			}
		}
		return PhysicalAlter::GetDataInternal(context, chunk, input);
	}
};

} // namespace

void MergeDependencies(DuckTransaction &transaction) {
	vector<reference<StandardEntry>> entries;
	ScanCatalogEntries(transaction, [&](CatalogEntry &old_entry, data_ptr_t) {
		auto &entry = old_entry.Parent();
		if (!entry.HasParent() && (entry.type == CatalogType::TABLE_ENTRY || entry.type == CatalogType::VIEW_ENTRY ||
		                           entry.type == CatalogType::SEQUENCE_ENTRY)) {
			entries.push_back(entry.Cast<StandardEntry>());
		}
	});
	DependencyGraph graph(transaction.manager.GetDB(), transaction.GetTransactionId(),
	                      transaction.view.visibility_bound);
	graph.view.transaction = transaction;
	for (auto &entry : entries) {
		MergeEntryDependencies(graph, entry);
	}
}

void CheckDependencyCycles(DuckTransaction &transaction) {
	DependencyGraph graph(transaction.manager.GetDB(), transaction.GetTransactionId(), VisibilityBound::AllCommitted());
	ScanCatalogEntries(transaction, [&](CatalogEntry &old_entry, data_ptr_t) {
		if (old_entry.Parent().type != CatalogType::DEPENDENCY_ENTRY || old_entry.Parent().HasParent()) {
			return;
		}
		auto &edge = old_entry.Parent().Cast<DependencyEntry>();
		auto subject = graph.FindEntry(edge.Subject().entry), dependent = graph.FindEntry(edge.Dependent().entry);
		catalog_entry_set_t visited;
		if (subject && dependent && graph.HasPath(*subject, *dependent, visited)) {
			throw DependencyException("pailfs: %s would depend on itself, or own itself, through %s, and no checkpoint "
			                          "could store that; remove one of the dependencies",
			                          dependent->name, subject->name);
		}
	});
}

PhysicalOperator &ReplaceOwnershipChange(PhysicalPlanGenerator &planner, PhysicalOperator &change) {
	if (change.type != PhysicalOperatorType::ALTER ||
	    change.Cast<PhysicalAlter>().info->type != AlterType::CHANGE_OWNERSHIP) {
		return change;
	}
	return planner.Make<PhysicalOwnershipChange>(std::move(change.Cast<PhysicalAlter>().info),
	                                             change.estimated_cardinality);
}

void RestoreOwnerships(AttachedDatabase &database) {
	vector<pair<reference<CatalogEntry>, CatalogEntryInfo>> ownerships;
	database.GetCatalog().Cast<DuckCatalog>().ScanSchemas([&](SchemaCatalogEntry &schema) {
		for (auto type : {CatalogType::TABLE_ENTRY, CatalogType::SEQUENCE_ENTRY}) {
			schema.Scan(type, [&](CatalogEntry &owner) {
				for (auto &dependency : owner.Cast<StandardEntry>().dependencies.Set()) {
					if (dependency.flags.IsOwnedBy()) {
						ownerships.emplace_back(owner, dependency.entry);
					}
				}
			});
		}
	});
	// As during the load of a checkpoint, this id makes an entry visible to every transaction.
	DependencyGraph graph(database, SYSTEM_TRANSACTION_TIMESTAMP, VisibilityBound::AllCommitted());
	for (auto &[owner, subject] : ownerships) {
		if (auto sequence = graph.FindEntry(subject)) {
			graph.manager.AddOwnership(graph.view, owner, *sequence);
		}
	}
}

} // namespace pailfs
