#include "common/host_calls.hpp"

#include "common/direct_calls.hpp"

#include <array>
#include <dlfcn.h>
#include <execinfo.h>
#include <link.h>
#include <optional>
#include <sys/mman.h>
#include <unistd.h>

// NOLINTBEGIN(performance-no-int-to-ptr)
namespace pailfs {
namespace {

constexpr int MAX_FRAME_COUNT = 32;
// The code of the ADBC driver is one translation unit of about 100 KB, which contains this function.
constexpr const char *DRIVER_SYMBOL = "duckdb_adbc_init";
constexpr Elf64_Addr MAX_DRIVER_BYTES = 256 << 10;

struct Library {
	// Returns the segment of `type` that contains `address`, or the first one of `type` if `address` is 0.
	const Elf64_Phdr *FindSegment(Elf64_Word type, Elf64_Addr address = 0) const {
		auto segment = std::find_if(segments.begin(), segments.end(), [&](const Elf64_Phdr &header) {
			return header.p_type == type && (address == 0 || address - base - header.p_vaddr < header.p_memsz);
		});
		return segment == segments.end() ? nullptr : &*segment;
	}

	// Returns 0 if `tag` is absent. glibc has already added `base` to an address.
	Elf64_Xword GetDynamicValue(Elf64_Sxword tag) const {
		auto entry = reinterpret_cast<const Elf64_Dyn *>(base + FindSegment(PT_DYNAMIC)->p_vaddr);
		while (entry->d_tag != tag && entry->d_tag != DT_NULL) {
			entry++;
		}
		return entry->d_tag == tag ? entry->d_un.d_val : 0;
	}

	Elf64_Addr base;
	vector<Elf64_Phdr> segments;
	// Empty for the executable.
	string path;
};

struct CallSlot {
	Elf64_Addr address;
	void *function;
};

// A thread's exit handlers run after its thread-local destructors, and can still call DuckDB.
thread_local bool is_symbol_cache_destroyed = false;

// `dladdr` searches all of a library's symbols.
struct SymbolCache {
	~SymbolCache() {
		is_symbol_cache_destroyed = true;
	}

	unordered_map<void *, string> symbols_by_address;
};

string FindSymbolName(void *address) {
	Dl_info symbol {};
	return dladdr(address, &symbol) && symbol.dli_sname ? symbol.dli_sname : "";
}

vector<Library> ListLibraries() {
	vector<Library> libraries;
	auto add_library = [](dl_phdr_info *info, size_t, void *output) {
		static_cast<vector<Library> *>(output)->push_back(
		    {info->dlpi_addr, {info->dlpi_phdr, info->dlpi_phdr + info->dlpi_phnum}, info->dlpi_name});
		return 0;
	};
	dl_iterate_phdr(add_library, &libraries);
	return libraries;
}

// Searches the relocations at the dynamic entry `table_tag`, whose size is at `size_tag`.
std::optional<CallSlot> FindCallSlot(const Library &library, const CallRedirection &redirection, Elf64_Sxword table_tag,
                                     Elf64_Sxword size_tag) {
	auto symbols = reinterpret_cast<const Elf64_Sym *>(library.GetDynamicValue(DT_SYMTAB));
	auto names = reinterpret_cast<const char *>(library.GetDynamicValue(DT_STRTAB));
	auto first = reinterpret_cast<const Elf64_Rela *>(library.GetDynamicValue(table_tag));
	auto end = first + library.GetDynamicValue(size_tag) / sizeof(Elf64_Rela);
	for (auto relocation = first; relocation != end; relocation++) {
		auto type = ELF64_R_TYPE(relocation->r_info);
		auto &symbol = symbols[ELF64_R_SYM(relocation->r_info)];
		if ((table_tag == DT_JMPREL || type == R_X86_64_GLOB_DAT || type == R_AARCH64_GLOB_DAT) &&
		    (symbol.st_shndx != SHN_UNDEF || !redirection.original) &&
		    strcmp(names + symbol.st_name, redirection.symbol_name) == 0) {
			return CallSlot {library.base + relocation->r_offset,
			                 reinterpret_cast<void *>(library.base + symbol.st_value)};
		}
	}
	return {};
}

// Returns the slots of those `redirections` whose function `library` calls through a slot.
vector<CallSlot> FindCallSlots(const Library &library, const vector<CallRedirection> &redirections) {
	vector<CallSlot> slots;
	for (auto &redirection : redirections) {
		auto slot = FindCallSlot(library, redirection, DT_JMPREL, DT_PLTRELSZ);
		if (!slot) {
			// If the library also takes a function's address, a linker can give the address and the calls one slot.
			slot = FindCallSlot(library, redirection, DT_RELA, DT_RELASZ);
		}
		if (slot) {
			slots.push_back(*slot);
		}
	}
	return slots;
}

void WriteCallSlot(const Library &library, Elf64_Addr address, void *function) {
	auto page_size = static_cast<Elf64_Addr>(sysconf(_SC_PAGESIZE));
	auto page_start = address - address % page_size;
	auto page = reinterpret_cast<void *>(page_start);
	// The dynamic linker leaves an incomplete last page of that segment writable.
	auto is_read_only = library.FindSegment(PT_GNU_RELRO, page_start + page_size - 1) != nullptr;
	if (is_read_only && mprotect(page, page_size, PROT_READ | PROT_WRITE) != 0) {
		throw IOException("pailfs: cannot write the global offset table of DuckDB's library: %s", strerror(errno));
	}
	__atomic_store_n(reinterpret_cast<void **>(address), function, __ATOMIC_RELEASE);
	if (is_read_only) {
		mprotect(page, page_size, PROT_READ);
	}
}

// Returns 0 unless the shared `library` exports `symbol_name`.
Elf64_Addr FindExportedFunction(const Library &library, const char *symbol_name) {
	auto handle = library.path.empty() ? nullptr : dlopen(library.path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
	if (!handle) {
		return 0;
	}
	auto address = reinterpret_cast<Elf64_Addr>(dlsym(handle, symbol_name));
	dlclose(handle);
	return address != 0 && library.FindSegment(PT_LOAD, address) ? address : 0;
}

void RedirectDriverCalls(const Library &library, const vector<CallRedirection> &redirections) {
	auto driver = FindExportedFunction(library, DRIVER_SYMBOL);
	if (driver == 0) {
		return;
	}
	vector<DirectCallRedirection> calls;
	for (auto &redirection : redirections) {
		auto function = FindExportedFunction(library, redirection.symbol_name);
		if (function == 0 || !redirection.original) {
			return;
		}
		*redirection.original = reinterpret_cast<void *>(function);
		calls.push_back({function, reinterpret_cast<uintptr_t>(redirection.replacement)});
	}
	auto &segment = *library.FindSegment(PT_LOAD, driver);
	auto segment_start = library.base + segment.p_vaddr;
	RedirectDirectCalls(std::max(segment_start, driver - MAX_DRIVER_BYTES),
	                    std::min(segment_start + segment.p_memsz, driver + MAX_DRIVER_BYTES), calls);
}

} // namespace

void RedirectHostCalls(DatabaseInstance &instance, const vector<CallRedirection> &redirections) {
	static mutex lock;
	lock_guard<mutex> guard(lock);
	// The static build has its own copy of each symbol, but the host has constructed this object.
	auto host_address = reinterpret_cast<Elf64_Addr>(&typeid(instance.GetFileSystem()));
	for (auto &library : ListLibraries()) {
		if (!library.FindSegment(PT_LOAD, host_address) || !library.FindSegment(PT_DYNAMIC)) {
			continue;
		}
		auto slots = FindCallSlots(library, redirections);
		if (slots.size() != redirections.size()) {
			RedirectDriverCalls(library, redirections);
			continue;
		}
		for (idx_t index = 0; index < slots.size(); index++) {
			if (auto original = redirections[index].original) {
				*original = slots[index].function;
			}
			WriteCallSlot(library, slots[index].address, redirections[index].replacement);
		}
	}
}

bool IsAddressInFunction(void *address, const char *symbol_prefix) {
	if (is_symbol_cache_destroyed) {
		return StringUtil::StartsWith(FindSymbolName(address), symbol_prefix);
	}
	thread_local SymbolCache cache;
	auto [entry, is_new] = cache.symbols_by_address.try_emplace(address);
	if (is_new) {
		entry->second = FindSymbolName(address);
	}
	return StringUtil::StartsWith(entry->second, symbol_prefix);
}

bool IsInsideFunction(const char *symbol_prefix) {
	std::array<void *, MAX_FRAME_COUNT> addresses {};
	auto frame_count = backtrace(addresses.data(), MAX_FRAME_COUNT);
	return std::any_of(addresses.begin(), addresses.begin() + frame_count,
	                   [&](void *address) { return IsAddressInFunction(address, symbol_prefix); });
}

bool IsVirtualTableOf(uintptr_t vtable, const std::type_info &type) {
	auto libraries = ListLibraries();
	auto is_readable = [&](Elf64_Addr address, size_t size) {
		return address != 0 && std::any_of(libraries.begin(), libraries.end(), [&](const Library &library) {
			       auto segment = library.FindSegment(PT_LOAD, address);
			       return segment && (segment->p_flags & PF_R) &&
				          segment == library.FindSegment(PT_LOAD, address + size - 1);
		       });
	};
	auto read_pointer = [&](Elf64_Addr address) {
		return is_readable(address, sizeof(address)) ? Load<Elf64_Addr>(reinterpret_cast<data_ptr_t>(address)) : 0;
	};
	// In the Itanium ABI, a pointer to the `type_info` precedes the table, and its second word points to the name.
	auto name = read_pointer(read_pointer(vtable - sizeof(vtable)) + sizeof(vtable));
	auto name_size = strlen(type.name()) + 1;
	return is_readable(name, name_size) && memcmp(reinterpret_cast<void *>(name), type.name(), name_size) == 0;
}

} // namespace pailfs
// NOLINTEND(performance-no-int-to-ptr)
