#include "reuse/parsed_statements.hpp"

#include "common/host_calls.hpp"
#include "duckdb/parser/parser.hpp"
#include "duckdb/parser/peg/compiled_grammar.hpp"
#include "duckdb/parser/statement/set_statement.hpp"
#include "reuse/key_writer.hpp"
#include "reuse/reader_connections.hpp"
#include "reuse/request_private_members.hpp"
#include "reuse/reuse_cache.hpp"
#include "reuse/settings_version.hpp"

namespace pailfs {
namespace {

constexpr const char *PEEK_SYMBOL = "_ZN6duckdb13ParseIterator12PeekInternalEv";
constexpr idx_t MAX_TEXT_BYTES = 64 << 10;
// An upper estimate of the nodes for one token.
constexpr idx_t BYTES_PER_TOKEN = 256;

atomic<void *> stock_peek;

struct ParsedStatements : ReusedValue {
	// Empty if the text does not qualify.
	vector<unique_ptr<SQLStatement>> statements;
};

bool PeekWithParser(ParseIterator &iterator) {
	return reinterpret_cast<decltype(&PeekWithParser)>(stock_peek.load())(iterator);
}

bool IsReusableStatement(SQLStatement &statement) {
	auto is_allowed =
	    statement.type == StatementType::SELECT_STATEMENT ||
	    (statement.type == StatementType::SET_STATEMENT && statement.Cast<SetStatement>().scope == SetScope::VARIABLE);
	// Stock DuckDB would run the original, so a fault in the copy of a node must not reach a result.
	return is_allowed && statement.Copy()->ToString() == statement.ToString();
}

// Returns no statement if `text` does not qualify. The caller's own parser then reports an error where it belongs.
vector<unique_ptr<SQLStatement>> ParseText(ClientContext &context, const string &text) {
	vector<unique_ptr<SQLStatement>> statements;
	try {
		for (ParseIterator iterator(context, text, false); PeekWithParser(iterator);) {
			statements.push_back(iterator.GetStatement());
			if (!IsReusableStatement(*statements.back())) {
				return {};
			}
		}
	} catch (std::exception &) {
		return {};
	}
	return statements;
}

ReuseKey ComputeTextKey(const string &text, const ParserOptions &options) {
	KeyWriter key;
	key.WriteText(text);
	key.WriteNumber(static_cast<uint64_t>(options.identifier_case_mode));
	key.WriteNumber(options.integer_division);
	key.WriteNumber(static_cast<uint64_t>(options.regex_match_operator_semantics));
	key.WriteNumber(options.max_expression_depth);
	return key.ComputeKey();
}

// Returns null for the first request of `text`, so that a text that never repeats costs only its key.
std::shared_ptr<const ParsedStatements> FindStatements(ClientContext &context, const string &text) {
	if (text.size() > MAX_TEXT_BYTES || !IsReaderConnection(context) || !IsReuseEnabled(context, Lever::PARSING)) {
		return nullptr;
	}
	auto settings_version = GetSettingsVersion(context);
	auto options = (context.*GetParserOptionsGetter())();
	if (options.parser_override_setting != AllowParserOverride::DEFAULT_OVERRIDE ||
	    options.compiled_grammar != context.db->GetParserCache().GetMatcher()) {
		return nullptr;
	}
	ReuseCache cache(*context.db, Lever::PARSING);
	auto key = ComputeTextKey(text, options);
	if (auto parsed = cache.FindValue<ParsedStatements>(key)) {
		parsed->statements.empty() ? cache.RecordMisses() : cache.RecordHits();
		return parsed;
	}
	cache.RecordMisses();
	if (cache.CountRequest(key) == 1) {
		return nullptr;
	}
	auto parsed = std::make_shared<ParsedStatements>();
	parsed->statements = ParseText(context, text);
	if (GetSettingsVersion(context) != settings_version) {
		return nullptr;
	}
	auto bytes = parsed->statements.empty() ? 0 : 2 * text.size() + BYTES_PER_TOKEN * Parser::Tokenize(text).size();
	cache.InsertValue(key, parsed, sizeof(ParsedStatements) + bytes);
	return parsed;
}

// The iterator returns the copies as it does the statements of a parser extension.
bool PeekStatement(ParseIterator &iterator) {
	auto parsed = GetIsOverrideResolved(iterator)
	                  ? nullptr
	                  : FindStatements(iterator.GetClientContext(), GetParsedText(iterator));
	if (parsed && !parsed->statements.empty()) {
		auto copies = make_uniq<vector<unique_ptr<SQLStatement>>>();
		for (auto &statement : parsed->statements) {
			copies->push_back(statement->Copy());
		}
		GetOverriddenStatements(iterator) = std::move(copies);
		GetIsOverrideResolved(iterator) = true;
	}
	return PeekWithParser(iterator);
}

} // namespace

void RegisterParsedStatements(DatabaseInstance &instance) {
	RedirectHostCalls(instance, {{PEEK_SYMBOL, reinterpret_cast<void *>(PeekStatement), &stock_peek}});
}

} // namespace pailfs
