#include "replay/index_checksum.hpp"

#include "duckdb/execution/index/art/art_key.hpp"
#include "duckdb/execution/index/art/const_prefix_handle.hpp"
#include "duckdb/storage/buffer_manager.hpp"
#include "duckdb/storage/table_io_manager.hpp"
#include "private_members.hpp"
#include "tuning/index_buffers.hpp"

#include <map>

namespace pailfs {
namespace {

constexpr idx_t SPILL_BYTES = 32 * idx_t(1024);
// An ART inverts the sign bit of a row id.
constexpr uint64_t SIGN_BIT = uint64_t(1) << 63;

hash_t AddKeyByte(hash_t key_hash, uint8_t byte) {
	return Hash<uint64_t>(key_hash + byte + 1);
}

hash_t AddRowId(hash_t key_hash, row_t row_id) {
	return Hash<uint64_t>(key_hash ^ Hash<int64_t>(row_id));
}

// A node, and the bytes that lead to it. Below a gate, those belong to the row id.
struct NodePath {
	NodePtr node;
	hash_t key_hash = 0;
	// 0 above a gate. Otherwise a 1, followed by the bytes, of which the eighth shifts that bit out.
	uint64_t row_id_bytes = 0;

	void AddByte(uint8_t byte) {
		if (row_id_bytes == 0) {
			key_hash = AddKeyByte(key_hash, byte);
		} else {
			row_id_bytes = row_id_bytes << 8 | byte;
		}
	}
};

constexpr idx_t SPILLED_PATH_COUNT = SPILL_BYTES / sizeof(NodePath);

struct DeferredNodes {
	idx_t CountPaths() const {
		return paths.size() + blocks.size() * SPILLED_PATH_COUNT;
	}

	vector<NodePath> paths;
	// Each has SPILLED_PATH_COUNT paths.
	vector<shared_ptr<BlockHandle>> blocks;
};

class IndexTraversal {
public:
	IndexTraversal(ART &index, bool can_spill)
	    : index(index), buffer_manager(BufferManager::GetBufferManager(index.db)),
	      range_size(MaxValue<idx_t>(buffer_manager.GetMaxMemory() / 4 /
		                                 index.table_io_manager.GetIndexBlockManager().GetBlockAllocSize(),
		                             1)),
	      can_spill(can_spill) {
	}

	hash_t SumEntries() {
		deferred_nodes[current_range].paths.push_back({index.tree});
		while (!deferred_nodes.empty()) {
			auto largest = std::max_element(deferred_nodes.begin(), deferred_nodes.end(), [](auto &left, auto &right) {
				return left.second.CountPaths() < right.second.CountPaths();
			});
			current_range = largest->first;
			VisitNodes(std::move(deferred_nodes.extract(largest).mapped()));
			UnloadBuffers();
		}
		return sum;
	}

	void UnloadBuffers() {
		for (FixedSizeBuffer &buffer : std::exchange(loaded_buffers, {})) {
			UnloadIndexBuffer(index, buffer);
		}
	}

	bool has_spilled = false;

private:
	// A node type, and a buffer id divided by `range_size`.
	using BufferRange = std::pair<NType, idx_t>;

	void VisitNodes(DeferredNodes nodes) {
		for (stack = std::move(nodes.paths); !stack.empty() || !nodes.blocks.empty();) {
			if (stack.empty()) {
				auto block = buffer_manager.Pin(nodes.blocks.back());
				auto paths = reinterpret_cast<const NodePath *>(block.Ptr());
				stack.assign(paths, paths + SPILLED_PATH_COUNT);
				nodes.blocks.pop_back();
			}
			auto path = stack.back();
			stack.pop_back();
			if (path.node.GetType() == NType::LEAF_INLINED) {
				sum += AddRowId(path.key_hash, path.node.GetRowId());
			} else if (path.node.HasMetadata() && !DeferNode(path)) {
				VisitNode(path);
			}
		}
	}

	// Besides the buffers of the current range, at most `range_size` others are loaded.
	bool DeferNode(const NodePath &path) {
		auto &buffer = *GetBuffers(NodePtr::GetAllocator(index, path.node.GetType())).at(path.node.GetBufferId());
		if (GetPinnedBuffer(buffer).IsValid()) {
			return false;
		}
		BufferRange range(path.node.GetType(), path.node.GetBufferId() / range_size);
		if (range == current_range || loaded_buffers.size() < range_size) {
			loaded_buffers.push_back(buffer);
			return false;
		}
		auto &nodes = deferred_nodes[range];
		nodes.paths.push_back(path);
		if (nodes.paths.size() == SPILLED_PATH_COUNT && can_spill) {
			has_spilled = true;
			auto block = buffer_manager.Allocate(MemoryTag::EXTENSION, SPILL_BYTES, false);
			std::uninitialized_copy(nodes.paths.begin(), nodes.paths.end(),
			                        reinterpret_cast<NodePath *>(block.GetDataMutable()));
			nodes.blocks.push_back(block.GetBlockHandle());
			nodes.paths.clear();
		}
		return true;
	}

	void VisitNode(NodePath path) {
		if (path.node.GetGateStatus() == GateStatus::GATE_SET) {
			path.row_id_bytes = 1;
		}
		if (path.node.GetType() == NType::PREFIX) {
			ConstNodeHandle prefix(index, path.node);
			for (idx_t position = 0; position < prefix.GetPtr()[index.PrefixCount()]; position++) {
				path.AddByte(prefix.GetPtr()[position]);
			}
			stack.push_back({ConstPrefixHandle::ChildRef(index, prefix), path.key_hash, path.row_id_bytes});
		} else if (path.node.GetType() == NType::LEAF) {
			// Formats before v1.2.0 have a linked list of row ids.
			auto &leaf = *NodePtr::GetAllocator(index, NType::LEAF).Get<Leaf>(path.node, false);
			for (idx_t position = 0; position < GetLeafCount(leaf); position++) {
				sum += AddRowId(path.key_hash, GetLeafRowIds(leaf)[position]);
			}
			stack.push_back({GetNextLeaf(leaf), path.key_hash});
		} else {
			VisitChildren(path);
		}
	}

	void VisitChildren(const NodePath &path) {
		auto is_leaf = path.node.IsNestedLeaf();
		for (idx_t first_byte = 0; first_byte <= UINT8_MAX;) {
			auto byte = static_cast<uint8_t>(first_byte);
			auto child = is_leaf ? OptionalNodePtr() : path.node.GetNextChildNode(index, byte);
			if (is_leaf ? !path.node.GetNextByte(index, byte) : !child) {
				return;
			}
			first_byte = byte + idx_t(1);
			auto child_path = path;
			child_path.AddByte(byte);
			if (is_leaf) {
				sum += AddRowId(path.key_hash, static_cast<row_t>(child_path.row_id_bytes ^ SIGN_BIT));
			} else {
				child_path.node = child.Get();
				stack.push_back(child_path);
			}
		}
	}

	ART &index;
	BufferManager &buffer_manager;
	// The number of buffers in a quarter of `memory_limit`.
	const idx_t range_size;
	// Otherwise deferred nodes stay in memory outside that limit.
	const bool can_spill;
	BufferRange current_range {};
	std::map<BufferRange, DeferredNodes> deferred_nodes;
	vector<NodePath> stack;
	// Excludes a buffer that was already in memory, which can have changes.
	vector<reference<FixedSizeBuffer>> loaded_buffers;
	hash_t sum = 0;
};

} // namespace

hash_t HashIndexEntry(const ARTKey &key, row_t row_id) {
	hash_t key_hash = 0;
	for (idx_t position = 0; position < key.len; position++) {
		key_hash = AddKeyByte(key_hash, key.data[position]);
	}
	return AddRowId(key_hash, row_id);
}

hash_t ComputeIndexChecksum(ART &index) {
	for (auto can_spill = BufferManager::GetBufferManager(index.db).HasTemporaryDirectory();; can_spill = false) {
		IndexTraversal traversal(index, can_spill);
		try {
			return traversal.SumEntries();
		} catch (std::exception &) {
			traversal.UnloadBuffers();
			// The temporary directory can be read-only or full.
			if (!traversal.has_spilled) {
				throw;
			}
		}
	}
}

} // namespace pailfs
