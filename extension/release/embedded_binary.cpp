// Embeds the pailfs binary, so that an extension from a repository can start its daemon.
#include <cstddef>
#include <dlfcn.h>

asm(".section .rodata\n"
    "binary_start: .incbin \"" EMBEDDED_BINARY_PATH "\"\n"
    "binary_end:\n"
    ".previous");
extern "C" __attribute__((visibility("hidden"))) const char binary_start[], binary_end[];
extern "C" void pailfs_register_embedded_binary(const char *start, size_t byte_count);

namespace {

__attribute__((constructor)) void RegisterEmbeddedBinary() {
	pailfs_register_embedded_binary(binary_start, binary_end - binary_start);
}

} // namespace

// The loader's embedded `library` has its own copy of the Rust code.
extern "C" void pailfs_share_embedded_binary(void *library) {
	auto function = dlsym(library, "pailfs_register_embedded_binary");
	reinterpret_cast<decltype(&pailfs_register_embedded_binary)>(function)(binary_start, binary_end - binary_start);
}
