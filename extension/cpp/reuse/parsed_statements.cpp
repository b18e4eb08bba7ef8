#include "reuse/parsed_statements.hpp"

#include "common/host_calls.hpp"
#include "duckdb/parser/parser.hpp"
#include "duckdb/parser/peg/compiled_grammar.hpp"
#include "duckdb/parser/statement/set_statement.hpp"
#include "pailfs-extension/src/templates/bridge.rs.h"
#include "reuse/key_writer.hpp"
#include "reuse/parsed_script.hpp"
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
	explicit ParsedStatements(ParsedScript text) : text(std::move(text)) {
	}
	const ParsedScript text;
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
Statements ParseText(ClientContext &context, const string &text) {
	Statements statements;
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

// Unless `is_exact`, the texts that differ only in their digits and strings have one key.
ReuseKey ComputeTextKey(const string &text, const ParserOptions &options, bool is_exact) {
	KeyWriter key;
	key.WriteText(is_exact ? text : "");
	key.WriteNumber(is_exact ? 0 : compute_text_shape({const_data_ptr_cast(text.data()), text.size()}));
	key.WriteNumber(text.size());
	key.WriteNumber(static_cast<uint64_t>(options.identifier_case_mode));
	key.WriteNumber(options.integer_division);
	key.WriteNumber(static_cast<uint64_t>(options.regex_match_operator_semantics));
	key.WriteNumber(options.max_expression_depth);
	return key.ComputeKey();
}

// Returns null for the first request of a key, so that a text that never repeats costs only its keys.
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
	auto key = ComputeTextKey(text, options, false);
	auto found = cache.FindValue<ParsedStatements>(key);
	if (found && !found->text.MatchesText(text)) {
		key = ComputeTextKey(text, options, true);
		found = cache.FindValue<ParsedStatements>(key);
	}
	if (found) {
		found->text.HasStatements() ? cache.RecordHits() : cache.RecordMisses();
		return found;
	}
	cache.RecordMisses();
	if (cache.CountRequest(key) == 1) {
		return nullptr;
	}
	auto parsed = std::make_shared<ParsedStatements>(
	    ParsedScript(text, [&](const string &parsed_text) { return ParseText(context, parsed_text); }));
	if (GetSettingsVersion(context) != settings_version) {
		return nullptr;
	}
	auto tree_bytes =
	    parsed->text.HasStatements() ? 2 * text.size() + BYTES_PER_TOKEN * Parser::Tokenize(text).size() : 0;
	cache.InsertValue(key, parsed, sizeof(ParsedStatements) + 2 * text.size() + tree_bytes);
	return parsed;
}

// The iterator returns the copies as it does the statements of a parser extension.
bool PeekStatement(ParseIterator &iterator) {
	auto parsed = GetIsOverrideResolved(iterator)
	                  ? nullptr
	                  : FindStatements(iterator.GetClientContext(), GetParsedText(iterator));
	if (parsed && parsed->text.HasStatements()) {
		GetOverriddenStatements(iterator) = make_uniq<Statements>(parsed->text.CopyStatements(GetParsedText(iterator)));
		GetIsOverrideResolved(iterator) = true;
	}
	return PeekWithParser(iterator);
}

} // namespace

void RegisterParsedStatements(DatabaseInstance &instance) {
	RedirectHostCalls(instance, {{PEEK_SYMBOL, reinterpret_cast<void *>(PeekStatement), &stock_peek}});
}

} // namespace pailfs
