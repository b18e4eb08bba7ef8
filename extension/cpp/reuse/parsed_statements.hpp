// Gives a reader's connections copies of the syntax trees of a text that has been parsed before, possibly with other
// literals. See parsed_script.hpp.
//
// A syntax tree depends only on the text, the grammar and the parser's options. A text qualifies if each of its
// statements is a SELECT or a SET VARIABLE, because any other could change how the next is parsed. This needs
// RedirectHostCalls, so it has no effect in a statically linked host.
#pragma once

#include "common.hpp"

namespace pailfs {

void RegisterParsedStatements(DatabaseInstance &instance);

} // namespace pailfs
