#include "writer/stored_dependencies.hpp"

#include "common/undo_entries.hpp"
#include "duckdb/catalog/catalog_entry/dependency/dependency_entry.hpp"
#include "duckdb/catalog/catalog_entry/schema_catalog_entry.hpp"
#include "duckdb/catalog/duck_catalog.hpp"
#include "duckdb/execution/operator/schema/physical_alter.hpp"
#include "duckdb/parser/parsed_data/alter_table_info.hpp"
#include "private_members.hpp"
#include "replay/index_session.hpp"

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

// A format before v2.0.0 stores no flags of dependencies, so an owner has a tag for each of its sequences.
constexpr const char *OWNERSHIP_TAG_PREFIX = "pailfs_owns ";

string FormatOwnershipTag(const CatalogEntryInfo &sequence) {
	return StringUtil::Format("%s%s.%s", OWNERSHIP_TAG_PREFIX, SQLIdentifier(sequence.LegacySchema()),
	                          SQLIdentifier(sequence.name));
}

// Removes the ownership tags of `owner` that `should_keep` rejects.
void FilterOwnershipTags(CatalogEntry &owner, const std::function<bool(const string &)> &should_keep) {
	for (auto &[key, value] : std::exchange(owner.tags, {})) {
		if (!StringUtil::StartsWith(key, OWNERSHIP_TAG_PREFIX) || should_keep(key)) {
			owner.tags[key] = value;
		}
	}
}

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
	FilterOwnershipTags(entry, [](auto &) { return false; });
	for (auto &dependency : enforced.Set()) {
		if (!has_flags && dependency.flags.IsOwnedBy()) {
			entry.tags[FormatOwnershipTag(dependency.entry)] = "true";
		}
		if (has_flags || dependency.flags.IsBlocking() || !dependency.flags.IsOwnedBy()) {
			merged.AddDependency(dependency);
		}
	}
	entry.dependencies = std::move(merged);
}

// DuckDB loads an index's dependencies without flags as non-blocking, so a DROP or a CREATE OR REPLACE of its macro
// would silently drop the index.
void ProtectIndexSubjects(DependencyGraph &graph, StandardEntry &index) {
	LogicalDependencyList subjects;
	for (auto &dependency : index.dependencies.Set()) {
		auto subject = graph.FindEntry(dependency.entry);
		if (subject && IsMacroOrType(subject->type) && !dependency.flags.IsAlterBlocking()) {
			subjects.AddDependency(*subject, DependencyDependentFlags().SetBlocking().SetAlterBlocking());
		}
	}
	(graph.manager.*GetDependencyAddition())(graph.view, index, subjects);
}

void RestoreIndexDependencies(AttachedDatabase &database) {
	vector<reference<CatalogEntry>> indexes;
	database.GetCatalog().Cast<DuckCatalog>().ScanSchemas([&](SchemaCatalogEntry &schema) {
		schema.Scan(CatalogType::INDEX_ENTRY, [&](CatalogEntry &index) { indexes.push_back(index); });
	});
	DependencyGraph graph(database, SYSTEM_TRANSACTION_TIMESTAMP, VisibilityBound::AllCommitted());
	for (CatalogEntry &index : indexes) {
		ProtectIndexSubjects(graph, index.Cast<StandardEntry>());
	}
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
		if (!entry.HasParent() &&
		    (entry.type == CatalogType::TABLE_ENTRY || entry.type == CatalogType::VIEW_ENTRY ||
		     entry.type == CatalogType::SEQUENCE_ENTRY || entry.type == CatalogType::INDEX_ENTRY)) {
			entries.push_back(entry.Cast<StandardEntry>());
		}
	});
	DependencyGraph graph(transaction.manager.GetDB(), transaction.GetTransactionId(),
	                      transaction.view.visibility_bound);
	graph.view.transaction = transaction;
	for (StandardEntry &entry : entries) {
		// COPY FROM DATABASE keeps the flags of its source's index.
		(entry.type == CatalogType::INDEX_ENTRY ? ProtectIndexSubjects : MergeEntryDependencies)(graph, entry);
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
	RestoreIndexDependencies(database);
	vector<pair<reference<CatalogEntry>, CatalogEntryInfo>> ownerships;
	auto &catalog = database.GetCatalog().Cast<DuckCatalog>();
	case_insensitive_map_t<CatalogEntryInfo> sequences_by_tag;
	catalog.ScanSchemas([&](SchemaCatalogEntry &schema) {
		schema.Scan(CatalogType::SEQUENCE_ENTRY, [&](CatalogEntry &sequence) {
			auto info = DependencyManager::GetLookupProperties(sequence);
			sequences_by_tag[FormatOwnershipTag(info)] = info;
		});
	});
	catalog.ScanSchemas([&](SchemaCatalogEntry &schema) {
		for (auto type : {CatalogType::TABLE_ENTRY, CatalogType::SEQUENCE_ENTRY}) {
			schema.Scan(type, [&](CatalogEntry &owner) {
				// Stock DuckDB can have dropped the sequence, and a later one can get its name.
				FilterOwnershipTags(owner, [&](auto &tag) { return sequences_by_tag.count(tag) > 0; });
				for (auto &tag : owner.tags) {
					if (auto sequence = sequences_by_tag.find(tag.first); sequence != sequences_by_tag.end()) {
						ownerships.emplace_back(owner, sequence->second);
					}
				}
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
