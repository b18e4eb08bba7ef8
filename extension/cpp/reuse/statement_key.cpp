#include "reuse/statement_key.hpp"

#include "duckdb/main/relation/query_relation.hpp"
#include "duckdb/parser/expression/constant_expression.hpp"
#include "duckdb/parser/query_node/select_node.hpp"
#include "duckdb/parser/statement/relation_statement.hpp"
#include "duckdb/parser/statement/select_statement.hpp"
#include "duckdb/parser/tableref/emptytableref.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/planner/bound_parameter_map.hpp"

namespace pailfs {
namespace {

unique_ptr<QueryNode> CreatePlaceholder() {
	auto node = make_uniq<SelectNode>();
	node->select_list.push_back(ConstantExpression::Null());
	node->from_table = make_uniq<EmptyTableRef>();
	return std::move(node);
}

// The client still owns the original relation, so that one must not change.
struct PlaceholderRelation : Relation {
	explicit PlaceholderRelation(ClientContext &context)
	    : Relation(context.shared_from_this(), RelationType::EXTENSION_RELATION) {
	}
	const vector<ColumnDefinition> &Columns() override {
		return columns;
	}
	unique_ptr<QueryNode> GetQueryNode() override {
		return CreatePlaceholder();
	}
	string ToString(idx_t) override {
		return "Reused result";
	}

	vector<ColumnDefinition> columns;
};

// DuckDB wraps a relation's query to embed the client's objects that it reads, which can be large.
bool HasEmbeddedObjects(const QueryNode &node) {
	return node.type == QueryNodeType::SELECT_NODE && node.Cast<SelectNode>().from_table &&
	       node.Cast<SelectNode>().from_table->alias == "query_relation";
}

void WriteParameters(KeyWriter &key, Binder &binder, const SQLStatement &statement) {
	auto &values = binder.GetParameters()->GetParameterData();
	std::map<string, const BoundParameterData *> sorted_values;
	for (auto &[name, value] : values) {
		sorted_values[name.GetIdentifierName()] = &value;
	}
	key.WriteNumber(sorted_values.size());
	for (auto &[name, value] : sorted_values) {
		key.WriteText(name);
		key.WriteObject(*value);
	}
	// A variable stands in for a named parameter without a value.
	vector<string> missing_names;
	for (auto &entry : statement.named_param_map) {
		if (!values.count(entry.first)) {
			missing_names.push_back(entry.first.GetIdentifierName());
		}
	}
	std::sort(missing_names.begin(), missing_names.end());
	WriteVariables(key, binder.context, missing_names);
}

} // namespace

optional_ptr<SelectStatement> FindQuery(SQLStatement &statement) {
	if (statement.type == StatementType::SELECT_STATEMENT) {
		return statement.Cast<SelectStatement>();
	}
	if (statement.type != StatementType::RELATION_STATEMENT) {
		return nullptr;
	}
	auto &relation = *statement.Cast<RelationStatement>().relation;
	if (relation.type != RelationType::QUERY_RELATION) {
		return nullptr;
	}
	auto &query = *relation.Cast<QueryRelation>().select_stmt;
	return HasEmbeddedObjects(*query.node) ? nullptr : &query;
}

ReuseKey ComputeTextKey(Binder &binder, const SQLStatement &statement) {
	KeyWriter key;
	key.WriteText(statement.query);
	try {
		WriteParameters(key, binder, statement);
	} catch (std::exception &) {
		// ComputeStatementKey fails too.
		return {};
	}
	return key.ComputeKey();
}

std::optional<StatementKey> ComputeStatementKey(Binder &binder, SelectStatement &query) {
	try {
		KeyWriter key;
		auto scope = WriteNameScope(key, binder.context);
		if (scope == NameScope::UNKNOWN) {
			return std::nullopt;
		}
		key.WriteSettings(binder.context);
		key.WriteObject(*query.node);
		WriteParameters(key, binder, query);
		return StatementKey {key.ComputeKey(), scope == NameScope::PORTABLE};
	} catch (std::exception &) {
		// Some nodes and values cannot be serialized. The statement reports any other error by itself.
		return std::nullopt;
	}
}

ReuseKey AddVariables(ClientContext &context, ReuseKey key, const vector<string> &variables) {
	KeyWriter writer;
	writer.WriteKey(key);
	WriteVariables(writer, context, variables);
	return writer.ComputeKey();
}

void ReplaceByPlaceholder(ClientContext &context, SQLStatement &statement) {
	if (statement.type == StatementType::SELECT_STATEMENT) {
		statement.Cast<SelectStatement>().node = CreatePlaceholder();
	} else {
		statement.Cast<RelationStatement>().relation = make_shared_ptr<PlaceholderRelation>(context);
	}
}

} // namespace pailfs
