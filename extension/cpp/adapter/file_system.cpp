#include "adapter/file_system.hpp"

#include "common/volume_files.hpp"
#include "duckdb/common/file_opener.hpp"
#include "duckdb/common/file_system.hpp"
#include "replay/replay_manager.hpp"
#include "writer/guarded_writer.hpp"

namespace pailfs {
namespace {

struct PailfsFileHandle : FileHandle {
	PailfsFileHandle(FileSystem &file_system, const string &path, const FileOpenFlags &flags, OpenFile *file)
	    : FileHandle(file_system, path, flags), file(rust::Box<OpenFile>::from_raw(file)) {
	}
	void Close() override {
	}
	rust::Box<OpenFile> file;
};

OpenFile &GetFile(FileHandle &handle) {
	return *static_cast<PailfsFileHandle &>(handle).file;
}

template <class BYTE>
rust::Slice<BYTE> CreateSlice(void *buffer, int64_t length) {
	return {static_cast<BYTE *>(buffer), NumericCast<size_t>(length)};
}

template <class FUNCTION>
auto CallFile(FUNCTION function) -> decltype(function()) {
	try {
		return CallRust(function);
	} catch (IOException &exception) {
		RecordFileError(ErrorData(exception).RawMessage());
		throw;
	}
}

// SQL, such as COPY or ATTACH, uses its connection's file system. A storage manager does so only while it loads.
void RejectAccessBySql(optional_ptr<FileOpener> opener) {
	if (FileOpener::TryGetClientContext(opener) && !ReplayManager::GetReplayedDatabase()) {
		throw PermissionException("pailfs: SQL cannot access the files of an attached volume");
	}
}

class PailfsFileSystem : public FileSystem {
public:
	explicit PailfsFileSystem(std::shared_ptr<DirectoryRegistry> registry) : registry(std::move(registry)) {
	}

	string GetName() const override {
		return "PailfsFileSystem";
	}
	bool CanHandleFile(const string &path) override {
		return StringUtil::StartsWith(path, PATH_PREFIX);
	}
	string CanonicalizePath(const string &path, optional_ptr<FileOpener>) override {
		return path;
	}
	bool CanSeek() override {
		return true;
	}
	// DuckDB prefetches blocks only from a file that is not on a disk. An open would prefetch all metadata.
	bool OnDiskFile(FileHandle &handle) override {
		return ReplayManager::GetReplayedDatabase() || !GetFile(handle).should_prefetch();
	}

	unique_ptr<FileHandle> OpenFile(const string &path, FileOpenFlags flags, optional_ptr<FileOpener> opener) override {
		RejectAccessBySql(opener);
		auto location = ResolvePath(*registry, path);
		auto may_create = flags.CreateFileIfNotExists() || flags.OverwriteExistingFile();
		auto file = CallFile([&] { return (*location.directory)->open_file(location.suffix, may_create); });
		if (!file) {
			if (flags.ReturnNullIfNotExists()) {
				return nullptr;
			}
			ThrowError(ErrorKind::Storage, "the file \"%s\" does not exist", path);
		}
		auto handle = make_uniq<PailfsFileHandle>(*this, path, flags, file);
		if (flags.OverwriteExistingFile()) {
			Truncate(*handle, 0);
		}
		return std::move(handle);
	}
	bool FileExists(const string &path, optional_ptr<FileOpener> opener) override {
		return OpenFile(path, FileFlags::FILE_FLAGS_READ | FileFlags::FILE_FLAGS_NULL_IF_NOT_EXISTS, opener) != nullptr;
	}
	bool TryRemoveFile(const string &path, optional_ptr<FileOpener> opener) override {
		RejectAccessBySql(opener);
		auto location = ResolvePath(*registry, path);
		return CallFile([&] { return (*location.directory)->remove_file(location.suffix); });
	}
	void RemoveFile(const string &path, optional_ptr<FileOpener> opener) override {
		TryRemoveFile(path, opener);
	}
	void MoveFile(const string &source, const string &target, optional_ptr<FileOpener> opener) override {
		RejectAccessBySql(opener);
		auto location = ResolvePath(*registry, source);
		CallFile([&] { (*location.directory)->rename_file(location.suffix, ResolvePath(*registry, target).suffix); });
	}

	int64_t GetFileSize(FileHandle &handle) override {
		return NumericCast<int64_t>(CallFile([&] { return GetFile(handle).get_size(); }));
	}
	void Read(FileHandle &handle, void *buffer, int64_t length, idx_t offset) override {
		CallFile([&] { GetFile(handle).read_at(offset, CreateSlice<uint8_t>(buffer, length)); });
	}
	int64_t Read(FileHandle &handle, void *buffer, int64_t length) override {
		return NumericCast<int64_t>(
		    CallFile([&] { return GetFile(handle).read_next(CreateSlice<uint8_t>(buffer, length)); }));
	}
	void Seek(FileHandle &handle, idx_t offset) override {
		GetFile(handle).set_offset(offset);
	}
	idx_t SeekPosition(FileHandle &handle) override {
		return GetFile(handle).get_offset();
	}
	void Reset(FileHandle &handle) override {
		Seek(handle, 0);
	}
	void Write(FileHandle &handle, void *buffer, int64_t length, idx_t offset) override {
		CallFile([&] { GetFile(handle).write_at(offset, CreateSlice<const uint8_t>(buffer, length)); });
	}
	// DuckDB writes without an offset only to a WAL that it has opened for appending, or has emptied.
	int64_t Write(FileHandle &handle, void *buffer, int64_t length) override {
		CallFile([&] { GetFile(handle).append(CreateSlice<const uint8_t>(buffer, length)); });
		return length;
	}
	void Truncate(FileHandle &handle, int64_t size) override {
		CallFile([&] { GetFile(handle).set_size(NumericCast<uint64_t>(size)); });
	}
	// `fsync_mode` applies only to the local file system, so no setting skips this.
	void FileSync(FileHandle &handle) override {
		CallFile([&] { GetFile(handle).sync(); });
	}

private:
	std::shared_ptr<DirectoryRegistry> registry;
};

} // namespace

void RegisterFileSystem(DatabaseInstance &instance, InstanceState &state) {
	instance.GetFileSystem().RegisterSubSystem(make_uniq<PailfsFileSystem>(state.registry));
	AllowVolumeFiles(instance);
}

void AllowVolumeFiles(DatabaseInstance &instance) {
	// Replicas and WALs are opened long after the ATTACH, when `enable_external_access` can be false.
	instance.config.AddAllowedDirectory(PATH_PREFIX);
}

} // namespace pailfs
