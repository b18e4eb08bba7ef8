#include "adapter/spill_files.hpp"

#include "duckdb/common/error_data.hpp"
#include "duckdb/common/local_file_system.hpp"
#include "duckdb/execution/expression_executor_state.hpp"
#include "duckdb/main/settings.hpp"
#include "duckdb/storage/buffer_manager.hpp"

#include <atomic>
#include <cerrno>
#include <chrono>
#include <filesystem>
#include <sys/stat.h>
#include <thread>

namespace pailfs {
namespace {

using SpillClock = std::chrono::steady_clock;

// The disk caches on a full disk free a tenth of it about once a second.
constexpr auto SPACE_TIMEOUT = std::chrono::seconds(5);
constexpr auto SPACE_RETRY_INTERVAL = std::chrono::milliseconds(20);

bool IsDiskFull(const IOException &exception) {
	const ErrorData error(exception);
	auto entry = error.ExtraInfo().find("errno");
	return entry != error.ExtraInfo().end() && entry->second == std::to_string(ENOSPC);
}

// Returns the disk usage of the caches beside `spill_path`.
idx_t MeasureCacheBytes(const std::filesystem::path &spill_path) {
	idx_t byte_count = 0;
	std::error_code error;
	std::filesystem::recursive_directory_iterator entry(spill_path.parent_path() / "chunks", error);
	for (; !error && entry != std::filesystem::end(entry); entry.increment(error)) {
		struct stat status {};
		if (lstat(entry->path().c_str(), &status) == 0) {
			byte_count += static_cast<idx_t>(status.st_blocks) * S_BLKSIZE;
		}
	}
	return byte_count;
}

// Serves the spill directory and its files. DuckDB itself creates a directory only once, and with mode 0755.
class SpillFileSystem : public LocalFileSystem {
public:
	SpillFileSystem(DatabaseInstance &instance, FileSystem &parent, rust::Box<SpillDirectory> directory)
	    : instance(instance), parent(parent), directory_path(directory->get_path()), directory(std::move(directory)) {
	}

	string GetName() const override {
		return "PailfsSpillFileSystem";
	}
	bool CanHandleFile(const string &path) override {
		auto length = directory_path.size();
		return path.compare(0, length, directory_path) == 0 && (path.size() == length || path.rfind('/') == length) &&
		       !parent.SubSystemIsDisabled(LocalFileSystem::GetName());
	}
	// DuckDB calls this before its first spill.
	bool DirectoryExists(const string &path, optional_ptr<FileOpener> opener) override {
		CallRust([&] { directory->create_if_absent(); });
		return LocalFileSystem::DirectoryExists(path, opener);
	}
	unique_ptr<FileHandle> OpenFile(const string &path, FileOpenFlags flags, optional_ptr<FileOpener> opener) override {
		if (flags.OpenForWriting()) {
			CallRust([&] { directory->create_if_absent(); });
		}
		return LocalFileSystem::OpenFile(path, flags, opener);
	}
	using LocalFileSystem::Write;
	// Waits while the disk caches shrink. Fails once no write has found new space for SPACE_TIMEOUT.
	void Write(FileHandle &handle, void *buffer, int64_t byte_count, idx_t location) override {
		if (!has_written.exchange(true)) {
			RaiseDefaultLimit();
		}
		auto started_at = SpillClock::now();
		for (bool is_retry = false;; is_retry = true) {
			try {
				LocalFileSystem::Write(handle, buffer, byte_count, location);
				if (is_retry) {
					space_found_at = SpillClock::now();
				}
				return;
			} catch (IOException &exception) {
				auto wait_duration = SpillClock::now() - std::max(started_at, space_found_at.load());
				if (!IsDiskFull(exception) || wait_duration > SPACE_TIMEOUT) {
					throw;
				}
			}
			std::this_thread::sleep_for(SPACE_RETRY_INTERVAL);
		}
	}
	// A file that was deleted with the cache directory has stayed usable through its descriptor.
	void RemoveFile(const string &path, optional_ptr<FileOpener> opener) override {
		try {
			LocalFileSystem::RemoveFile(path, opener);
		} catch (IOException &) {
			if (FileExists(path, opener)) {
				throw;
			}
		}
	}

private:
	// DuckDB's default `max_temp_directory_size` is 90% of the free space at the first spill, which
	// omits the space that the caches give up.
	void RaiseDefaultLimit() {
		auto &buffer_manager = instance.GetBufferManager();
		auto limit = buffer_manager.GetMaxSwap();
		if (instance.config.options.maximum_swap_space == DConstants::INVALID_INDEX && limit.IsValid() &&
		    limit.GetIndex() < DConstants::INVALID_INDEX - 1) {
			buffer_manager.SetSwapLimit(limit.GetIndex() + MeasureCacheBytes(directory_path) / 10 * 9);
		}
	}

	DatabaseInstance &instance;
	FileSystem &parent;
	const string directory_path;
	rust::Box<SpillDirectory> directory;
	std::atomic<bool> has_written {false};
	std::atomic<SpillClock::time_point> space_found_at {};
};

// Returns the path of `directory`.
string RegisterSpillDirectory(DatabaseInstance &instance, rust::Box<SpillDirectory> directory) {
	string path(directory->get_path());
	auto &file_system = *instance.config.file_system;
	file_system.RegisterSubSystem(make_uniq<SpillFileSystem>(instance, file_system, std::move(directory)));
	// After the main database's attach, only `RESET temp_directory` reads this, and appends the suffix again.
	instance.config.options.database_path = path.substr(0, path.rfind('.'));
	return path;
}

void SetTemporaryDirectory(DatabaseInstance &instance, const string &path) {
	instance.GetBufferManager().SetTemporaryDirectory(path);
	instance.config.options.temporary_directory = path;
}

} // namespace

void SetDefaultSpillDirectory(DatabaseInstance &instance, rust::Box<SpillDirectory> directory) {
	auto path = RegisterSpillDirectory(instance, std::move(directory));
	if (StringUtil::Contains(instance.config.options.temporary_directory, "pailfs:")) {
		SetTemporaryDirectory(instance, path);
	}
}

ScalarFunction CreateSpillDirectoryFunction() {
	auto callback = [](DataChunk &input, ExpressionState &state, Vector &result) {
		auto &instance = *state.GetContext().db;
		// These are the conditions of `SET temp_directory`.
		instance.config.CheckLock(Identifier(TempDirectorySetting::Name));
		if (!Settings::Get<EnableExternalAccessSetting>(instance.config)) {
			throw PermissionException("pailfs: temp_directory is fixed, because enable_external_access is false");
		}
		for (idx_t row = 0; row < input.size(); row++) {
			auto path = RegisterSpillDirectory(instance, create_spill_directory(input.GetValue(0, row).ToString()));
			SetTemporaryDirectory(instance, path);
			result.SetValue(row, Value(path));
		}
	};
	ScalarFunction function(Identifier("pailfs_set_spill_directory"), {LogicalType::VARCHAR}, LogicalType::VARCHAR,
	                        callback);
	function.SetVolatile();
	function.SetFallible();
	return function;
}

} // namespace pailfs
