#include "adapter/storage_option_checks.hpp"

#include "duckdb/storage/storage_manager.hpp"
#include "duckdb/storage/storage_options.hpp"
#include "tuning/wal_limit.hpp"

namespace pailfs {

void CheckOptionNames(const unordered_map<string, Value> &options) {
	try {
		auto copy = options;
		StorageOptions().Initialize(copy);
	} catch (BinderException &error) {
		auto message = ErrorData(error).RawMessage();
		if (!StringUtil::StartsWith(message, "Unrecognized option")) {
			throw;
		}
		throw IOException("pailfs: invalid argument: %s", message);
	}
}

void CheckStorageOptions(DatabaseInstance &instance, unordered_map<string, Value> options) {
	CheckWalLimitSetting(instance);
	StorageOptions storage;
	storage.Initialize(options);
	if (storage.encryption) {
		// Fails if the loaded cryptography can only read, which the trial open does not detect.
		instance.GetEncryptionUtil(false);
	} else if (storage.io_mode == FileIOMode::MMAP) {
		throw InvalidInputException("pailfs: a volume does not support IO_MODE 'MMAP'");
	}
	if (storage.compress_in_memory != CompressInMemory::AUTOMATIC) {
		throw InvalidInputException("pailfs: COMPRESS is an option of in-memory databases");
	}
	if (storage.block_alloc_size.IsValid()) {
		Storage::VerifyBlockAllocSize(storage.block_alloc_size.GetIndex());
	}
	auto row_count = storage.row_group_size.IsValid() ? storage.row_group_size.GetIndex() : DEFAULT_ROW_GROUP_SIZE;
	if (row_count == 0 || row_count % STANDARD_VECTOR_SIZE != 0) {
		throw InvalidInputException("pailfs: ROW_GROUP_SIZE must be a positive multiple of %d, not %d",
		                            STANDARD_VECTOR_SIZE, row_count);
	}
	if (row_count > DEFAULT_ROW_GROUP_SIZE && storage.storage_version != StorageVersion::INVALID &&
	    StorageManager::IsPriorToVersion(StorageVersion::V1_2_0, storage.storage_version)) {
		throw InvalidInputException("pailfs: ROW_GROUP_SIZE %d needs STORAGE_VERSION 'v1.2.0' or later", row_count);
	}
}

} // namespace pailfs
