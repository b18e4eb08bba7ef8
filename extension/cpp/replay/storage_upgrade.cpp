#include "replay/storage_upgrade.hpp"

#include "duckdb/common/checksum.hpp"
#include "duckdb/common/serializer/memory_stream.hpp"
#include "duckdb/storage/single_file_block_manager.hpp"
#include "duckdb/storage/storage_manager.hpp"
#include "private_members.hpp"

#include <array>

namespace pailfs {
namespace {

constexpr idx_t CHECKSUM_BYTES = sizeof(uint64_t);
constexpr idx_t CONTENT_BYTES = Storage::FILE_HEADER_SIZE - CHECKSUM_BYTES;

// The main header has the index 0, and the two database headers follow it.
struct StoredHeader {
	StoredHeader(FileHandle &file, idx_t index) {
		file.Read(QueryContext(), bytes.data(), bytes.size(), index * bytes.size());
	}
	std::array<data_t, Storage::FILE_HEADER_SIZE> bytes {};
	MemoryStream content {bytes.data() + CHECKSUM_BYTES, CONTENT_BYTES};
};

} // namespace

string ReadCreatorRelease(AttachedDatabase &database) {
	auto file =
	    FileSystem::Get(database).OpenFile(database.GetStorageManager().GetDBPath(), FileFlags::FILE_FLAGS_READ);
	StoredHeader main_header(*file, 0);
	auto padded_release = MainHeader::Read(main_header.content).LibraryGitDesc();
	return padded_release.substr(0, padded_release.find('\0'));
}

bool PrepareStorageUpgrade(AttachedDatabase &database) {
	auto &storage = database.GetStorageManager();
	auto requested_version = GetRequestedOptions(storage).storage_version;
	// An encrypted file's storage version is ciphertext.
	if (requested_version == StorageVersion::INVALID || storage.IsEncrypted()) {
		return requested_version != StorageVersion::INVALID;
	}
	auto &block_manager = storage.GetBlockManager().Cast<SingleFileBlockManager>();
	auto file = FileSystem::Get(database).OpenFile(storage.GetDBPath(),
	                                               FileFlags::FILE_FLAGS_READ | FileFlags::FILE_FLAGS_WRITE);
	StoredHeader main_header(*file, 0), database_header(*file, 1 + GetActiveHeader(block_manager));
	auto stored_version =
	    DatabaseHeader::Read(MainHeader::Read(main_header.content), database_header.content).storage_compatibility;

	// Each checkpoint would rewrite the main header with an uninitialized database identifier, which no WAL matches.
	auto &file_version = GetFileOptions(block_manager).version_number;
	if (file_version == StorageVersion::V0_10_2 && requested_version >= StorageVersion::V1_2_0) {
		file_version = StorageVersion::V1_2_0;
		auto content = main_header.bytes.data() + CHECKSUM_BYTES;
		Store(static_cast<uint64_t>(file_version), content + MainHeader::MAGIC_BYTE_SIZE);
		Store(Checksum(content, CONTENT_BYTES), main_header.bytes.data());
		file->Write(QueryContext(), main_header.bytes.data(), main_header.bytes.size(), 0);
	}
	return stored_version < requested_version;
}

} // namespace pailfs
