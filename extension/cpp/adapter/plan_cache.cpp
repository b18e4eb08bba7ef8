#include "adapter/plan_cache.hpp"

#include "adapter/proxy_catalog.hpp"
#include "common/cancellation.hpp"
#include "common/host_calls.hpp"
#include "duckdb/main/database_manager.hpp"
#include "duckdb/main/query_profiler.hpp"
#include "duckdb/planner/binder.hpp"
#include "duckdb/storage/object_cache.hpp"
#include "pailfs-extension/src/templates/bridge.rs.h"
#include "reuse/allowlist.hpp"
#include "reuse/calling_thread.hpp"
#include "reuse/name_lookups.hpp"
#include "reuse/plan_template.hpp"
#include "reuse/reader_connections.hpp"
#include "reuse/reuse_cache.hpp"
#include "reuse/settings_version.hpp"
#include "reuse/value_slots.hpp"

namespace pailfs {
namespace {

constexpr const char *PLAN_SYMBOL =
    "_ZN6duckdb13ClientContext31CreatePreparedStatementInternalERNS_17ClientContextLockENS_10unique_ptrINS_"
    "12SQLStatementESt14default_deleteIS4_ELb1EEERKNS_15QueryParametersE";
constexpr idx_t MAX_TEXT_BYTES = 16 << 10;
// The statements that can run a template of one key at the same time, each on its own copy.
constexpr idx_t MAX_COPY_COUNT = 4;
// The successive templates of a key that are not compared with DuckDB's plan, if they have the scans of one that was.
constexpr idx_t MAX_UNCOMPARED_COUNT = 32;

atomic<void *> stock_plan;

using Plan = shared_ptr<PreparedStatementData>;
using StockPlanner = std::function<Plan(unique_ptr<SQLStatement>)>;

struct InstancePolicy : ObjectCacheEntry {
	static string ObjectType() {
		return "pailfs_template_policy";
	}
	string GetObjectType() override {
		return ObjectType();
	}
	optional_idx GetEstimatedCacheMemory() const override {
		return {};
	}

	rust::Box<TemplatePolicy> policy = create_template_policy();
};

// Says which values complete the key of a shape's templates.
struct ShapeEntry : ReusedValue {
	vector<bool> is_variable;
	vector<string> variables;
};

struct TemplateEntry : ReusedValue {
	unique_ptr<PlanTemplate> plan;
	ResolvedNames names;
	Identifier alias;
	// The plan's tables are valid only while a transaction uses this replica at this version.
	weak_ptr<AttachedDatabase> replica;
	uint64_t version = 0;
	uint64_t planning_nanoseconds = 0;
	// Whether it was planned as a short statement.
	bool is_short = false;
	// These two are set if the plan needs a comparison.
	hash_t scan_hash = 0;
	idx_t uncompared_count = 0;
	// Its holder has exclusive access to `plan`.
	mutable atomic<bool> is_claimed {false};
};

// One statement's use of a template, until DuckDB has destroyed its executor.
struct TemplateClaim {
	explicit TemplateClaim(std::shared_ptr<const TemplateEntry> entry) : entry(std::move(entry)) {
	}
	~TemplateClaim() {
		entry->plan->ClearExecution();
		entry->is_claimed = false;
	}

	const std::shared_ptr<const TemplateEntry> entry;
	std::optional<rust::Box<TemplateExecution>> execution;
};

class PlanRequest {
public:
	PlanRequest(ClientContext &context, SelectStatement &query, const ParameterValues &parameters,
	            const TemplatePolicy &policy, uint64_t text_shape, const StockPlanner &plan_with_stock)
	    : context(context), query(query), parameters(parameters), policy(policy), text_shape(text_shape),
	      plan_with_stock(plan_with_stock), cache(*context.db, Lever::TEMPLATES),
	      settings_version(GetSettingsVersion(context)) {
	}

	// Returns null if DuckDB must plan the statement.
	Plan FindOrCreatePlan() {
		if (!TryComputeKey()) {
			outcome = TemplateOutcome::Unusable;
			return nullptr;
		}
		auto shape = cache.FindValue<ShapeEntry>(shape_key);
		for (; copy_index < MAX_COPY_COUNT; copy_index++) {
			auto entry = shape ? cache.FindValue<TemplateEntry>(ComputeTemplateKey(*shape)) : nullptr;
			auto reader = entry ? ProxyCatalog::FindReader(context, entry->alias) : nullptr;
			if (!reader || !entry->names.AreUnchanged(context)) {
				return CreatePlan();
			}
			if (!std::exchange(previous, entry) && !policy.admit_keys(HashKeys(*entry->plan))) {
				return nullptr;
			}
			auto version = reader->GetVersion(context);
			auto replica = entry->replica.lock();
			auto is_same_replica = replica && replica.get() == &reader->GetReplicaCatalog(context).GetAttached();
			if (!is_same_replica || version != entry->version) {
				// A transaction on an old version must not displace the current one's template.
				auto is_older = replica && replica->oid == reader->GetAttached().oid && version < entry->version;
				return is_older ? nullptr : CreatePlan();
			}
			if (!entry->is_claimed.exchange(true)) {
				return RunClaimedPlan(*reader, entry, *shape);
			}
		}
		return nullptr;
	}

	TemplateOutcome outcome = TemplateOutcome::Miss;

private:
	bool TryComputeKey() {
		try {
			KeyWriter key;
			if (!TryWriteNameScope(key, context)) {
				return false;
			}
			key.WriteSettings(context);
			key.WriteText(GetDisabledLevers(context));
			slots = make_uniq<ValueSlots>(context, query, parameters);
			slots->WriteShape(key);
			shape_key = key.ComputeKey();
			return true;
		} catch (std::exception &) {
			// Some nodes and values cannot be serialized. The statement reports any other error by itself.
			return false;
		}
	}

	ReuseKey ComputeTemplateKey(const ShapeEntry &shape) const {
		KeyWriter key;
		key.WriteKey(shape_key);
		key.WriteNumber(copy_index);
		for (idx_t index = 0; index < slots->values.size(); index++) {
			key.WriteNumber(shape.is_variable[index]);
			if (!shape.is_variable[index]) {
				key.WriteObject(slots->values[index]);
			}
		}
		WriteVariables(key, context, shape.variables);
		return key.ComputeKey();
	}

	uint64_t HashKeys(const PlanTemplate &plan) const {
		return CombineHash(shape_key.low, plan.predicates.HashKeys(slots->values));
	}

	Plan RunClaimedPlan(ProxyCatalog &reader, const std::shared_ptr<const TemplateEntry> &entry,
	                    const ShapeEntry &shape) {
		auto claim = make_shared_ptr<TemplateClaim>(entry);
		if (!entry->plan->FillValues(context, slots->values)) {
			return nullptr;
		}
		// Throws if the transaction has been revoked.
		StatementProperties().RegisterDBRead(reader, context);
		deliver_deferred_sigint();
		SelectCallingThread(context, entry->plan->data.properties);
		if (!entry->is_short && IsStatementShort(context)) {
			// Slow first executions would otherwise decide the plan until the next commit.
			cache.RemoveValue(ComputeTemplateKey(shape));
		}
		outcome = TemplateOutcome::Hit;
		return StartExecution(claim);
	}

	Plan StartExecution(const shared_ptr<TemplateClaim> &claim) const {
		auto &plan = *claim->entry->plan;
		claim->execution = policy.start_execution(text_shape, HashKeys(plan), claim->entry->planning_nanoseconds);
		return Plan(claim, &plan.data);
	}

	Plan CreatePlan() {
		outcome = TemplateOutcome::Unusable;
		auto initial_cpu_nanoseconds = read_thread_cpu_nanoseconds();
		Planner planner(context);
		auto lookups = NameLookups::Observe(*planner.binder);
		lookups->has_parameters = !parameters.empty();
		lookups->AddStatement(context, query);
		if (!TryBindSlots(planner)) {
			return nullptr;
		}
		auto reader = lookups->IsReusable(context) && IsDeterministicPlan(context, *planner.plan)
		                  ? ProxyCatalog::FindReader(context, lookups->replica->GetName())
		                  : nullptr;
		if (!reader || &reader->GetReplicaCatalog(context).GetAttached() != lookups->replica.get()) {
			// Binding can have had side effects, so it must not be repeated.
			auto plan = make_shared_ptr<PreparedStatementData>(StatementType::SELECT_STATEMENT);
			ValueSlots::RemoveSlotNames(*planner.plan);
			planner.Optimize();
			CreatePhysicalPlan(planner, *plan);
			return plan;
		}
		auto entry = std::make_shared<TemplateEntry>();
		try {
			entry->plan = make_uniq<PlanTemplate>(planner, slots->values);
		} catch (std::exception &error) {
			ThrowIfFatal(error);
			return nullptr;
		}
		entry->names = lookups->names;
		entry->names.functions.push_back("getvariable");
		entry->alias = reader->GetName();
		entry->replica = lookups->replica->shared_from_this();
		entry->version = reader->GetVersion(context);
		entry->planning_nanoseconds = read_thread_cpu_nanoseconds() - initial_cpu_nanoseconds;
		entry->is_short = IsStatementShort(context);
		entry->is_claimed = true;
		return StorePlan(entry, std::move(lookups->variables));
	}

	// Returns false after an error. DuckDB's own attempt then reports it, in terms of the original statement.
	bool TryBindSlots(Planner &planner) const {
		try {
			if (!slots->AreIsolated()) {
				return false;
			}
			planner.parameter_data = slots->ListParameters();
			planner.CreatePlan(query.Copy());
			return planner.properties.bound_all_parameters;
		} catch (std::exception &error) {
			ThrowIfFatal(error);
			return false;
		}
	}

	// A second attempt would repeat a wait for the store, or miss a signal that the first one has consumed.
	static void ThrowIfFatal(const std::exception &exception) {
		ErrorData error(exception);
		switch (error.Type()) {
		case ExceptionType::BINDER:
		case ExceptionType::CATALOG:
		case ExceptionType::CONVERSION:
		case ExceptionType::INTERNAL:
		case ExceptionType::INVALID_INPUT:
		case ExceptionType::NOT_IMPLEMENTED:
		case ExceptionType::SERIALIZATION:
			return;
		default:
			throw;
		}
	}

	bool TryInheritComparison(TemplateEntry &entry) const {
		entry.scan_hash = entry.plan->HashScans();
		if (!previous || previous->scan_hash != entry.scan_hash || previous->uncompared_count >= MAX_UNCOMPARED_COUNT) {
			return false;
		}
		entry.uncompared_count = previous->uncompared_count + 1;
		return true;
	}

	Plan StorePlan(const std::shared_ptr<TemplateEntry> &entry, vector<string> variables) {
		auto &plan = *entry->plan;
		auto claim = make_shared_ptr<TemplateClaim>(entry);
		if (!plan.is_reusable) {
			return plan.IsStockPlan() ? Plan(claim, &plan.data) : nullptr;
		}
		if (!plan.FillValues(context, slots->values)) {
			return nullptr;
		}
		auto shape = std::make_shared<ShapeEntry>();
		shape->is_variable = plan.predicates.GetVariableFlags();
		shape->variables = std::move(variables);
		auto template_key = ComputeTemplateKey(*shape);
		auto is_admitted = previous || policy.admit_keys(HashKeys(plan));
		Plan stock;
		if (plan.NeedsComparison() && !TryInheritComparison(*entry)) {
			slots.reset();
			stock = plan_with_stock(query.Copy());
			if (!plan.HasScansOf(*stock->physical_plan)) {
				return stock;
			}
		}
		if (GetSettingsVersion(context) != settings_version) {
			outcome = TemplateOutcome::Miss;
			return stock;
		}
		outcome = stock ? TemplateOutcome::CreatedAndCompared : TemplateOutcome::Created;
		auto shape_bytes = sizeof(ShapeEntry) + StringUtil::Join(shape->variables, string(sizeof(string), ' ')).size();
		cache.InsertValue(shape_key, std::move(shape), shape_bytes, true);
		cache.InsertValue(template_key, entry, plan.EstimateBytes(), true);
		return stock || !is_admitted ? stock : StartExecution(claim);
	}

	ClientContext &context;
	SelectStatement &query;
	const ParameterValues &parameters;
	const TemplatePolicy &policy;
	const uint64_t text_shape;
	const StockPlanner &plan_with_stock;
	const ReuseCache cache;
	const idx_t settings_version;
	unique_ptr<ValueSlots> slots;
	ReuseKey shape_key {};
	idx_t copy_index = 0;
	// The last template that was found for this statement. If there is one, the statement's keys are admitted.
	std::shared_ptr<const TemplateEntry> previous;
};

bool MayUseTemplate(ClientContext &context, SQLStatement &statement, const ParameterValues &parameters) {
	// A variable stands in for a named parameter without a value.
	auto has_value = [&](auto &entry) { return parameters.count(entry.first) > 0; };
	return statement.type == StatementType::SELECT_STATEMENT && statement.query.size() <= MAX_TEXT_BYTES &&
	       std::all_of(statement.named_param_map.begin(), statement.named_param_map.end(), has_value) &&
	       IsReaderConnection(context) && IsReuseEnabled(context, Lever::TEMPLATES) &&
	       !QueryProfiler::Get(context).IsEnabled() && DatabaseManager::Get(context).GetRemoteCatalogCount() == 0;
}

Plan PlanStatement(ClientContext &context, ClientContextLock &lock, unique_ptr<SQLStatement> statement,
                   const QueryParameters &options) {
	const StockPlanner plan_with_stock = [&](unique_ptr<SQLStatement> planned) {
		return reinterpret_cast<decltype(&PlanStatement)>(stock_plan.load())(context, lock, std::move(planned),
		                                                                     options);
	};
	const ParameterValues no_parameters;
	auto &parameters = options.statement_args ? *options.statement_args : no_parameters;
	if (!MayUseTemplate(context, *statement, parameters)) {
		return plan_with_stock(std::move(statement));
	}
	auto owner = context.db->GetObjectCache().GetOrCreate<InstancePolicy>(InstancePolicy::ObjectType());
	auto text_shape = compute_text_shape({const_data_ptr_cast(statement->query.data()), statement->query.size()});
	Plan plan;
	if (owner->policy->admit_request(text_shape)) {
		QueryProfiler::Get(context).StartQuery(statement->query);
		EnableCancellation(context);
		PlanRequest request(context, statement->Cast<SelectStatement>(), parameters, *owner->policy, text_shape,
		                    plan_with_stock);
		plan = request.FindOrCreatePlan();
		owner->policy->record_outcome(text_shape, request.outcome);
		ReuseCache counters(*context.db, Lever::TEMPLATES);
		request.outcome == TemplateOutcome::Hit ? counters.RecordHits() : counters.RecordMisses();
	}
	return plan ? plan : plan_with_stock(std::move(statement));
}

} // namespace

void RegisterPlanCache(DatabaseInstance &instance) {
	if (SlotPredicates::RegisterEstimates(instance)) {
		RedirectHostCalls(instance, {{PLAN_SYMBOL, reinterpret_cast<void *>(PlanStatement), &stock_plan}});
	}
}

} // namespace pailfs
