// Embeds the pailfs binary, so that an extension from a repository can start its daemon.
#include <cstddef>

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
