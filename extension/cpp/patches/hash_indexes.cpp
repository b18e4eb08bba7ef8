#include "patches/hash_indexes.hpp"

#include "common/volume_files.hpp"
#include "duckdb/execution/index/art/art.hpp"
#include "duckdb/execution/index/index_type_set.hpp"
#include "duckdb/function/scalar/crypto_hash.hpp"
#include "duckdb/planner/expression/bound_function_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"

#include <array>

namespace pailfs {
namespace {

constexpr std::array<std::pair<const char *, CryptoHashFunction>, 4> ALGORITHMS {
    {{"md5", CryptoHashFunction::MD5},
	 {"md5_number", CryptoHashFunction::MD5},
	 {"sha1", CryptoHashFunction::SHA1},
	 {"sha256", CryptoHashFunction::SHA256}}};

std::atomic<decltype(IndexType::create_instance)> create_stock_index;

struct HashData : FunctionData {
	HashData(shared_ptr<EncryptionUtil> library, CryptoHashFunction algorithm)
	    : library(std::move(library)), algorithm(algorithm) {
	}
	unique_ptr<FunctionData> Copy() const override {
		return make_uniq<HashData>(library, algorithm);
	}
	bool Equals(const FunctionData &other) const override {
		return algorithm == other.Cast<HashData>().algorithm;
	}

	shared_ptr<EncryptionUtil> library;
	CryptoHashFunction algorithm;
};

unique_ptr<FunctionLocalState> CreateHashState(ExpressionState &, const BoundFunctionExpression &, FunctionData *data) {
	return make_uniq<crypto_hash_scalar::LocalState>(data->Cast<HashData>().library, data->Cast<HashData>().algorithm);
}

void ReplaceHashStates(Expression &key, DatabaseInstance &instance) {
	ExpressionIterator::EnumerateChildren(key, [&](Expression &child) { ReplaceHashStates(child, instance); });
	if (key.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) {
		return;
	}
	auto &call = key.Cast<BoundFunctionExpression>();
	for (auto [name, algorithm] : ALGORITHMS) {
		if (call.Function().GetName() == name && call.Function().HasInitStateCallback() && !call.BindInfo()) {
			call.BindInfoMutable() = make_uniq<HashData>(instance.GetMbedTLSUtil(false), algorithm);
			call.FunctionMutable().SetInitStateCallback(CreateHashState);
		}
	}
}

unique_ptr<BoundIndex> CreateStoredIndex(CreateIndexInput &input) {
	if (HasPailfsStorage(input.db)) {
		for (auto &key : input.unbound_expressions) {
			ReplaceHashStates(*key, input.db.GetDatabase());
		}
	}
	return create_stock_index.load()(input);
}

} // namespace

void EnableHashIndexes(DatabaseInstance &instance) {
	auto &create_index = instance.config.GetIndexTypes().FindByName(ART::TYPE_NAME)->create_instance;
	if (create_index != CreateStoredIndex) {
		create_stock_index = create_index;
		create_index = CreateStoredIndex;
	}
}

} // namespace pailfs
