#include "reuse/parsed_script.hpp"

#include "duckdb/parser/expression/cast_expression.hpp"
#include "duckdb/parser/expression/constant_expression.hpp"
#include "duckdb/parser/statement/select_statement.hpp"
#include "duckdb/parser/statement/set_statement.hpp"
#include "reuse/compared_operands.hpp"

namespace pailfs {
namespace {

// Returns the offset in `text` of the characters of `literal`, if they end the region `location` and are replaceable.
optional_idx FindLiteralOffset(const string &text, const Literal &literal, QueryLocation location) {
	if (!location.IsValid() || location.End() > text.size()) {
		return {};
	}
	auto region = text.substr(location.Start(), location.length);
	if (literal.kind == LiteralKind::STRING && StringUtil::EndsWith(region, "'" + literal.text + "'") &&
	    literal.text.find_first_of("'\\") == string::npos) {
		return location.End() - literal.text.size() - 1;
	}
	// Before a letter, a zero can start a prefix such as `0x`.
	if (literal.kind == LiteralKind::INTEGER && region == literal.text &&
	    std::all_of(region.begin(), region.end(), StringUtil::CharacterIsDigit) &&
	    !StringUtil::CharacterIsAlpha(text[location.End()])) {
		return location.Start();
	}
	return {};
}

// Calls `callback` with each replaceable literal of `statement`, which was parsed from `text`, and with its offset.
void VisitLiterals(SQLStatement &statement, const string &text,
                   const std::function<void(unique_ptr<ParsedExpression> &, idx_t)> &callback) {
	auto visit_operand = [&](unique_ptr<ParsedExpression> &operand) {
		auto constant = &operand;
		auto location = operand->GetQueryLocation();
		while ((*constant)->GetExpressionClass() == ExpressionClass::CAST) {
			constant = &(*constant)->Cast<CastExpression>().ChildMutable();
			// In `DATE '2030-01-01'`, only the cast has a location.
			location = (*constant)->GetQueryLocation().IsValid() ? (*constant)->GetQueryLocation() : location;
		}
		if ((*constant)->GetExpressionClass() != ExpressionClass::CONSTANT) {
			return;
		}
		auto offset = FindLiteralOffset(text, (*constant)->Cast<ConstantExpression>().GetLiteral(), location);
		if (offset.IsValid()) {
			callback(*constant, offset.GetIndex());
		}
	};
	if (statement.type == StatementType::SELECT_STATEMENT) {
		VisitComparedOperands(*statement.Cast<SelectStatement>().node, visit_operand);
	} else if (auto assignment = dynamic_cast<SetVariableStatement *>(&statement)) {
		visit_operand(assignment->value);
	}
}

bool AreStatementsEqual(const unique_ptr<SQLStatement> &left, const unique_ptr<SQLStatement> &right) {
	return left->query == right->query && left->ToString() == right->ToString();
}

} // namespace

ParsedScript::ParsedScript(string text_p, const std::function<Statements(const string &)> &parse_text)
    : text(std::move(text_p)), statements(parse_text(text)), byte_kinds(text.size(), ByteKind::FIXED) {
	idx_t end_offset = 0;
	for (auto &statement : statements) {
		statement_offsets.push_back(text.find(statement->query, end_offset));
		if (statement_offsets.back() == string::npos) {
			byte_kinds.assign(text.size(), ByteKind::FIXED);
			return;
		}
		end_offset = statement_offsets.back() + statement->query.size();
		VisitLiterals(*statement, text, [&](unique_ptr<ParsedExpression> &constant, idx_t offset) {
			auto &literal = constant->Cast<ConstantExpression>().GetLiteral();
			std::fill_n(byte_kinds.data() + offset, literal.text.size(),
			            literal.kind == LiteralKind::STRING ? ByteKind::STRING : ByteKind::INTEGER);
		});
	}
	// The parser can copy an expression to another part of the tree, where it would keep its old value.
	if (auto changed_text = ChangeLiterals(); changed_text != text) {
		auto expected = parse_text(changed_text), actual = CopyStatements(changed_text);
		if (!std::equal(expected.begin(), expected.end(), actual.begin(), actual.end(), AreStatementsEqual)) {
			byte_kinds.assign(text.size(), ByteKind::FIXED);
		}
	}
}

bool ParsedScript::MatchesText(const string &other_text) const {
	if (other_text.size() != text.size()) {
		return false;
	}
	for (idx_t offset = 0; offset < text.size(); offset++) {
		auto is_replaceable = [&](char byte) {
			return byte_kinds[offset] == ByteKind::STRING
			           ? StringUtil::CharacterIsAlphaNumeric(byte)
					   : byte_kinds[offset] == ByteKind::INTEGER && StringUtil::CharacterIsDigit(byte);
		};
		if (other_text[offset] != text[offset] &&
		    !(is_replaceable(text[offset]) && is_replaceable(other_text[offset]))) {
			return false;
		}
	}
	return true;
}

Statements ParsedScript::CopyStatements(const string &other_text) const {
	Statements copies;
	for (auto &statement : statements) {
		copies.push_back(statement->Copy());
		if (other_text == text) {
			continue;
		}
		copies.back()->query = other_text.substr(statement_offsets[copies.size() - 1], statement->query.size());
		VisitLiterals(*copies.back(), text, [&](unique_ptr<ParsedExpression> &constant, idx_t offset) {
			auto &literal = constant->Cast<ConstantExpression>().GetLiteral();
			auto replacement =
			    ConstantExpression::FromLiteral({literal.kind, other_text.substr(offset, literal.text.size())});
			replacement->SetAlias(constant->GetAlias());
			replacement->SetQueryLocation(constant->GetQueryLocation());
			constant = std::move(replacement);
		});
	}
	return copies;
}

string ParsedScript::ChangeLiterals() const {
	auto changed_text = text;
	for (idx_t offset = 0; offset < text.size(); offset++) {
		if (byte_kinds[offset] != ByteKind::FIXED && StringUtil::CharacterIsAlphaNumeric(text[offset])) {
			changed_text[offset] = text[offset] == '1' ? '2' : '1';
		}
	}
	return changed_text;
}

} // namespace pailfs
