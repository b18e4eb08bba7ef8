// DuckDB's destructor closes an instance's databases one after another, and each writer's close waits for the store. So
// the first writer that it reaches runs the last checkpoints of all, and closes their sessions, at the same time.
//
// Invariant: only the destructor's thread destroys a database, and not before all those closes have ended. A catalog
// can own objects of the host, and a checkpoint can look up functions in the default database.
#pragma once

#include "common.hpp"

#include <functional>

namespace pailfs {

class WriterCatalog;

// The open writers of one instance.
class WriterList {
public:
	void AddWriter(WriterCatalog &catalog);
	void RemoveWriter(WriterCatalog &catalog);
	// To be called when DuckDB closes `first_catalog`. Has an effect only once, and only in the destructor of an
	// instance with several writers. `run_first_checkpoint` replaces the last checkpoint of `first_catalog`.
	void CloseWriters(WriterCatalog &first_catalog, const std::function<void()> &run_first_checkpoint);

private:
	mutex lock;
	weak_ptr<DatabaseInstance> weak_instance;
	vector<WriterCatalog *> catalogs;
};

} // namespace pailfs
