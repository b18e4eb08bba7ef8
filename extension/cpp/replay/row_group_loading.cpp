#include "replay/row_group_loading.hpp"

#include "common/tables.hpp"
#include "duckdb/catalog/catalog_entry/duck_table_entry.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/storage/metadata/metadata_reader.hpp"
#include "duckdb/storage/table/row_group_collection.hpp"
#include "duckdb/storage/table/row_group_segment_tree.hpp"
#include "private_members.hpp"

namespace pailfs {
namespace {

// After an error, returns to the start of the current row group. The tree's lock guards every call.
class RestartableReader : public MetadataReader {
public:
	explicit RestartableReader(RowGroupSegmentTree &tree)
	    : MetadataReader(GetStream(tree)->GetMetadataManager(), tree.GetRootPointer()),
	      stream(std::move(GetStream(tree))), loaded_count(GetLoadedCount(tree)), start(tree.GetRootPointer()) {
	}

	void ReadData(data_ptr_t buffer, idx_t size) override {
		ReadData(QueryContext(), buffer, size);
	}

	void ReadData(QueryContext context, data_ptr_t buffer, idx_t size) override {
		if (row_group_index != loaded_count) {
			row_group_index = loaded_count;
			start = stream->GetMetaBlockPointer();
		}
		try {
			stream->ReadData(context, buffer, size);
		} catch (...) {
			stream = make_uniq<MetadataReader>(GetMetadataManager(), start, GetReadPointers(*stream));
			throw;
		}
	}

private:
	unique_ptr<MetadataReader> stream;
	const idx_t &loaded_count;
	// The row group that begins at `start`.
	idx_t row_group_index = 0;
	MetaBlockPointer start;
};

} // namespace

void MakeRowGroupLoadsRestartable(AttachedDatabase &database) {
	for (auto &table : ListCommittedTables(database)) {
		auto tree = table.get().GetStorage().GetRowGroupCollection()->GetRowGroups();
		if (GetStream(*tree)) {
			GetStream(*tree) = make_uniq<RestartableReader>(*tree);
		}
	}
}

} // namespace pailfs
