// Runs a reader's query with the physical plan of an earlier one that differed only in the values of its filters.
//
// A hit is neither bound nor optimized. It pins its version as a miss would. See journal/plan-templates.md.
#pragma once

#include "common.hpp"

namespace pailfs {

void RegisterPlanCache(DatabaseInstance &instance);

} // namespace pailfs
