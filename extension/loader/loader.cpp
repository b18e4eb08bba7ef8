// The entry point of the headers-only build, which embeds the extension proper.
//
// That library needs DuckDB's symbols, which a host such as Python keeps in a module that was loaded with RTLD_LOCAL.
// Making the module global would affect every library that the process loads later. So the embedded library is linked
// against a placeholder name, which is replaced here with the path of the module that is calling.
//
// A release links this file with the static build, which serves the hosts that cannot load the embedded library. The
// others prefer that library, because plan templates need the extension and the host to share one copy of DuckDB.
#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <map>
#include <mutex>
#include <stdexcept>
#include <string>

asm(".section .rodata\n"
    "library_start: .incbin \"" LIBRARY_PATH "\"\n"
    "library_end:\n"
    ".previous");
extern "C" __attribute__((visibility("hidden"))) const char library_start[], library_end[];
// These are null except in a release.
extern "C" __attribute__((visibility("hidden"), weak)) void pailfs_load_extension(void *loader);
extern "C" __attribute__((visibility("hidden"), weak)) void pailfs_share_embedded_binary(void *library);

namespace {

using EntryPoint = void (*)(void *);

[[noreturn]] void ThrowLoadError(const std::string &cause) {
	throw std::runtime_error("cannot load the pailfs extension: " + cause +
	                         "; this build needs a host that exports DuckDB's C++ symbols, such as Python or Node.js; "
	                         "use a release or the static build for the CLI, JDBC and Rust");
}

EntryPoint LoadLibrary(const std::string &host_path) {
	std::string image(library_start, library_end);
	auto offset = image.find(PLACEHOLDER_PREFIX);
	if (offset == std::string::npos || host_path.size() > strlen(&image[offset])) {
		ThrowLoadError("the path " + host_path + " is too long");
	}
	memcpy(&image[offset], host_path.c_str(), host_path.size() + 1);
	// The descriptor stays open, because the dynamic linker identifies the library by this path.
	auto descriptor = memfd_create("pailfs-extension", MFD_CLOEXEC);
	if (descriptor < 0 || write(descriptor, image.data(), image.size()) != static_cast<ssize_t>(image.size())) {
		ThrowLoadError(strerror(errno));
	}
	// A debugger opens the path too, and would resolve /proc/self to its own descriptors.
	auto path = std::filesystem::canonical("/proc/self") / "fd" / std::to_string(descriptor);
	auto library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
	if (!library) {
		close(descriptor);
		ThrowLoadError(dlerror());
	}
	if (pailfs_share_embedded_binary) {
		pailfs_share_embedded_binary(library);
	}
	return reinterpret_cast<EntryPoint>(dlsym(library, "pailfs_duckdb_cpp_init"));
}

EntryPoint SelectEntryPoint(const std::string &host_path) {
	if (!pailfs_load_extension) {
		return LoadLibrary(host_path);
	}
	// scripts/check-release sets this variable, to test the static build from Python.
	if (getenv("PAILFS_USE_STATIC_BUILD")) {
		return pailfs_load_extension;
	}
	try {
		return LoadLibrary(host_path);
	} catch (const std::runtime_error &) {
		return pailfs_load_extension;
	}
}

} // namespace

extern "C" __attribute__((visibility("default"))) void pailfs_duckdb_cpp_init(void *loader) {
	Dl_info info;
	link_map *host = nullptr;
	dladdr1(__builtin_return_address(0), &info, reinterpret_cast<void **>(&host), RTLD_DL_LINKMAP);
	// The main program has no name here, and its exported symbols are global already.
	std::string host_path = host && host->l_name[0] ? host->l_name : "libc.so.6";
	static std::mutex lock;
	static std::map<std::string, EntryPoint> entry_points;
	std::unique_lock<std::mutex> guard(lock);
	auto &entry_point = entry_points[host_path];
	if (!entry_point) {
		entry_point = SelectEntryPoint(host_path);
	}
	guard.unlock();
	entry_point(loader);
}
