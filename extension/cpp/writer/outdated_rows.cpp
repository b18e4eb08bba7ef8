#include "writer/outdated_rows.hpp"

#include "duckdb/execution/index/art/art.hpp"
#include "duckdb/main/client_context_state.hpp"
#include "duckdb/planner/expression/bound_case_expression.hpp"
#include "duckdb/planner/expression/bound_constant_expression.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "duckdb/storage/data_table.hpp"
#include "private_members.hpp"
#include "replay/verified_index.hpp"
#include "writer/writer_manager.hpp"

namespace pailfs {
namespace {

constexpr const char *CONFLICT = "pailfs: conflict on a table: another transaction has changed its definition and "
                                 "created an index on it since this one began; repeat this transaction";

// A scalar function without arguments. It returns true if the executor's rows have every column that it reads.
void CheckColumns(DataChunk &, ExpressionState &state, Vector &result) {
	auto &executor = *state.root.executor;
	auto &columns = executor.chunk->data;
	for (auto expression : executor.expressions) {
		ExpressionIterator::VisitExpression<BoundReferenceExpression>(*expression, [&](auto &column) {
			if (column.Index() >= columns.size() || columns[column.Index()].GetType() != column.GetReturnType()) {
				throw TransactionException(CONFLICT);
			}
		});
	}
	result.SetVectorType(VectorType::CONSTANT_VECTOR);
	*ConstantVector::GetData<bool>(result) = true;
}

// Each transaction that changes the table gets empty copies of a unique index, and keeps them after its rollback.
class GuardedIndex : public VerifiedIndex {
public:
	GuardedIndex(const ART &source, IndexConstraintType constraint_type) : VerifiedIndex(source, constraint_type) {
		ScalarFunction function("pailfs_check_columns", vector<LogicalType>(), LogicalType::BOOLEAN, CheckColumns);
		auto check = make_uniq<BoundFunctionExpression>(BoundScalarFunction(function), vector<unique_ptr<Expression>>(),
		                                                nullptr);
		auto &keys = GetBoundKeys(*this);
		auto null_key = make_uniq<BoundConstantExpression>(Value(keys[0]->GetReturnType()));
		keys[0] = make_uniq<BoundCaseExpression>(std::move(check), std::move(keys[0]), std::move(null_key));
		auto &key_executor = GetKeyExecutor(*this);
		key_executor.ClearExpressions();
		for (auto &key : keys) {
			key_executor.AddExpression(*key);
		}
	}

protected:
	unique_ptr<BoundIndex> CreateEmptyCopy(IndexConstraintType constraint_type) const override {
		return make_uniq<GuardedIndex>(*this, constraint_type);
	}
};

unique_ptr<BoundIndex> FinalizeGuardedIndex(IndexBuildFinalizeInput &input) {
	auto built = ART::GetARTIndexType().build_finalize(input);
	if (built->GetConstraintType() == IndexConstraintType::NONE) {
		return VerifiedIndex::TakeKeys(built->Cast<ART>());
	}
	unique_ptr<BoundIndex> index = make_uniq<GuardedIndex>(built->Cast<ART>(), built->GetConstraintType());
	// An empty index takes the other's buffers, without a comparison of keys.
	index->MergeIndexes(*built);
	return index;
}

struct LookupState : ClientContextState {
	void StatementEnd(ClientContext &, optional_ptr<ErrorData> error) override {
		for (auto &[counter, first_count] : std::exchange(build_counts, {})) {
			has_outdated_table |= *counter != first_count;
		}
		if (std::exchange(has_outdated_table, false) && error && error->HasError() &&
		    error->Type() == ExceptionType::INTERNAL) {
			*error = ErrorData(TransactionException(CONFLICT));
		}
	}

	bool has_outdated_table = false;
	// The value of each writer's counter of index builds at the statement's first lookup of its tables.
	std::map<std::shared_ptr<std::atomic<idx_t>>, idx_t> build_counts;
};

} // namespace

void GuardIndexColumns(PhysicalCreateIndex &build) {
	if (build.index_type.name == ART::TYPE_NAME) {
		build.index_type.build_finalize = FinalizeGuardedIndex;
	}
}

void RecordTableLookup(ClientContext &context, TableCatalogEntry &table) {
	auto &storage = table.GetStorage();
	auto &state = *context.registered_state->GetOrCreate<LookupState>("pailfs_lookups");
	// A build that has begun before this read of the counter has already replaced the table.
	if (auto manager = dynamic_cast<WriterManager *>(&storage.db.GetTransactionManager())) {
		state.build_counts.emplace(manager->index_builds.build_count, *manager->index_builds.build_count);
	}
	state.has_outdated_table |= !storage.IsMainTable();
}

} // namespace pailfs
