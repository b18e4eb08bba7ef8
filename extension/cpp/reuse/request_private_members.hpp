// The private members of DuckDB that shorten a request. See private_members.hpp.
#pragma once

#include "duckdb/main/parse_iterator.hpp"
#include "duckdb/parallel/task_scheduler.hpp"
#include "duckdb/planner/planner.hpp"
#include "private_members.hpp"

namespace pailfs {

// reuse/calling_thread.cpp
PAILFS_EXPOSE_METHOD(TaskQueueGetter, TaskScheduler::GetQueue,
                     TaskSchedulerQueue &(TaskScheduler::*)(TaskSchedulerType) const)

// reuse/name_lookups.cpp
PAILFS_EXPOSE_MEMBER(DatabasesByName, MetaTransaction, used_databases, identifier_map_t<reference<AttachedDatabase>>)

// reuse/parsed_statements.cpp
PAILFS_EXPOSE_METHOD(ParserOptionsGetter, ClientContext::GetParserOptions, ParserOptions (ClientContext::*)())
PAILFS_EXPOSE_MEMBER(ParsedText, ParseIterator, sql, string)
PAILFS_EXPOSE_MEMBER(IsOverrideResolved, ParseIterator, override_resolved, bool)
PAILFS_EXPOSE_MEMBER(OverriddenStatements, ParseIterator, overridden_statements,
                     unique_ptr<vector<unique_ptr<SQLStatement>>>)

// reuse/planning_shortcuts.cpp
PAILFS_EXPOSE_METHOD(StatementPlanner, Planner::CreatePlan, void (Planner::*)(SQLStatement &))

} // namespace pailfs
