# Builds the DuckDB extension.
#
#   make           the headers-only build, beside the pailfs binary: $(CARGO_TARGET_DIR)/release
#   make static    the build with its own copy of DuckDB, in $(CARGO_TARGET_DIR)/release/static
#   make release   both builds and the binary EMBEDDED_BINARY in one file, for scripts/release
#   make lint      clang-format and clang-tidy, which must be on PATH
#
# DUCKDB_SOURCE=DIRECTORY compiles against that checkout of DuckDB, instead of the source in the crate
# libduckdb-sys. The static build then also needs DUCKDB_LIBRARY, the archives built from it.
#
# To cross-compile, set CARGO_BUILD_TARGET, CXX and AR.
#
# Paths are relative by default, because make cannot handle a space in the checkout's path.

DUCKDB_VERSION := v$(shell sed -n 's/^dependencies = .*"duckdb==\([^"]*\)".*/\1/p' ../pyproject.toml)
CARGO_TARGET_DIR ?= ../target
CARGO_OUTPUT := $(CARGO_TARGET_DIR)$(CARGO_BUILD_TARGET:%=/%)
RELEASE := $(CARGO_OUTPUT)/release
BUILD ?= $(CARGO_TARGET_DIR)/extension$(subst /,-,$(abspath $(DUCKDB_SOURCE)))
OUTPUT ?= $(RELEASE)
SOURCE_DIRECTORY ?= $(CARGO_TARGET_DIR)
CRATE_SOURCE := $(SOURCE_DIRECTORY)/duckdb-$(DUCKDB_VERSION)
CRATE_LIBRARY := $(CARGO_TARGET_DIR)/duckdb-$(DUCKDB_VERSION)/libduckdb.a
DUCKDB := $(or $(DUCKDB_SOURCE),$(CRATE_SOURCE))
DUCKDB_MARKER := $(if $(DUCKDB_SOURCE),$(DUCKDB)/src/include/duckdb.hpp,$(DUCKDB)/manifest.json)
PLATFORM := linux_$(if $(filter aarch64%,$(or $(CARGO_BUILD_TARGET),$(shell uname -m))),arm64,amd64)
DUCKDB_LIBRARY ?= $(if $(DUCKDB_SOURCE),$(DUCKDB)/libduckdb.a,$(CRATE_LIBRARY))
RUST_LIBRARY := $(RELEASE)/libpailfs_extension.a
PLACEHOLDER_PREFIX := pailfs-host-placeholder-

CXXFLAGS ?= -O2
LDFLAGS ?= -s
# With other flags, Cargo would rebuild the Rust library that all builds share.
unexport CXXFLAGS LDFLAGS
COMPILE := $(CXX) -std=c++17 -DNDEBUG -fPIC -fvisibility=hidden -ffunction-sections -fdata-sections $(CXXFLAGS)
INCLUDES := -Icpp -isystem $(CARGO_OUTPUT)/cxxbridge -isystem $(DUCKDB)/src/include \
	-isystem $(DUCKDB)/third_party/fmt/include -isystem $(DUCKDB)/third_party/utf8proc/include
LOADER_DEFINES := -DLIBRARY_PATH='"$(BUILD)/library.so"' -DPLACEHOLDER_PREFIX='"$(PLACEHOLDER_PREFIX)"'
RELEASE_DEFINES := -DEMBEDDED_BINARY_PATH='"$(EMBEDDED_BINARY)"'
LINK := $(CXX) -shared -Wl,--gc-sections,--version-script=exports.map $(LDFLAGS)
OBJECTS := $(patsubst cpp/%.cpp,$(BUILD)/%.o,$(wildcard cpp/*/*.cpp))
BRIDGES := $(wildcard src/bridge.rs src/*/bridge.rs src/*/*/bridge.rs)
BRIDGE_OBJECTS := $(BRIDGES:%=$(BUILD)/generated/%.o)
# ThreadSanitizer must see the bridges' reference counting and Rust's locks, so these objects override Cargo's.
ifneq ($(findstring -fsanitize,$(CXXFLAGS)),)
OBJECTS += $(BRIDGE_OBJECTS)
endif
ifneq ($(findstring -fsanitize=thread,$(CXXFLAGS)),)
OBJECTS += $(BUILD)/instrumented_rust.o
endif
LIBRARY_INPUTS := $(OBJECTS) $(RUST_LIBRARY)
ifdef EMBEDDED_BINARY
LIBRARY_INPUTS += $(BUILD)/release/condition_wait.o
LINK += -Wl,--require-defined=pailfs_register_embedded_binary
endif
STATIC_INPUTS := $(LIBRARY_INPUTS) $(DUCKDB_LIBRARY) $(OUTPUT)/pailfs.inputs

# Appends the metadata that DuckDB checks before it loads a file: eight fields, and no signature.
APPEND_FOOTER = python3 -c 'import sys; sys.stdout.buffer.write(b"".join( \
	field.encode().ljust(32, b"\0") for field in sys.argv[1:]) + bytes(256))' \
	"" "" "" CPP 0.1.0 $(DUCKDB_VERSION) $(PLATFORM) 4 >>$@.partial && mv $@.partial $@

.PHONY: headers-only static release static-inputs duckdb-version duckdb-source duckdb-library lint FORCE
.DELETE_ON_ERROR:
headers-only: $(OUTPUT)/pailfs.duckdb_extension
static: $(OUTPUT)/static/pailfs.duckdb_extension
release: $(OUTPUT)/embedded/pailfs.duckdb_extension
static-inputs: $(STATIC_INPUTS)
duckdb-source: $(DUCKDB_MARKER)
duckdb-library: $(DUCKDB_LIBRARY)

duckdb-version:
	@echo $(DUCKDB_VERSION:v%=%)

# Cargo changes the library's timestamp only if it has rebuilt it.
$(RUST_LIBRARY): FORCE
	MAKEFLAGS= cargo build --release --package pailfs-extension --target-dir $(CARGO_TARGET_DIR)

$(CRATE_SOURCE)/manifest.json:
	rm -rf $(@D) && mkdir -p $(@D)
	archive=$$(cargo metadata --format-version 1 | python3 -c 'import json, sys; print(*( \
		package["manifest_path"].removesuffix("Cargo.toml") + "duckdb.tar.gz" \
		for package in json.load(sys.stdin)["packages"] if package["name"] == "libduckdb-sys"))') \
		&& tar --extract --touch --strip-components=1 --file "$$archive" --directory $(@D)
	grep --quiet 'define DUCKDB_VERSION "$(DUCKDB_VERSION)["-]' $(@D)/src/function/table/version/pragma_version.cpp \
		|| { echo "libduckdb-sys is not DuckDB $(DUCKDB_VERSION): run scripts/follow-duckdb" >&2; exit 1; }

# Changes with the version and with the build directory, so that the extension is linked again.
$(OUTPUT)/pailfs.inputs: FORCE
	mkdir -p $(@D)
	echo $(DUCKDB_VERSION) $(BUILD) | cmp --silent - $@ || echo $(DUCKDB_VERSION) $(BUILD) >$@

$(BUILD)/%.o: cpp/%.cpp $(BRIDGES) $(DUCKDB_MARKER) | $(RUST_LIBRARY)
	mkdir -p $(@D)
	$(COMPILE) -Wall -Wno-deprecated-declarations $(INCLUDES) -MD -MP -c $< -o $@

$(BRIDGE_OBJECTS): $(BUILD)/generated/%.o: $(RUST_LIBRARY)
	mkdir -p $(@D)
	$(COMPILE) $(INCLUDES) -c $(CARGO_OUTPUT)/cxxbridge/pailfs-extension/$*.cc -o $@

# All Rust code, with the standard library, as one module whose atomic operations call ThreadSanitizer.
# LLVM's pass instruments no other memory access, because no function has the attribute `sanitize_thread`.
$(BUILD)/instrumented_rust.o: $(RUST_LIBRARY)
	MAKEFLAGS= CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_DEBUG=line-tables-only \
		cargo rustc --release --package pailfs-extension --target-dir $(BUILD)/cargo \
		-- --emit=llvm-bc="$(abspath $(BUILD)/rust.bc)" -C codegen-units=1
	"$$(MAKEFLAGS= rustc --print target-libdir)/../bin/gcc-ld/ld.lld" --relocatable --lto-newpm-passes='function(tsan)' \
		$(BUILD)/rust.bc -o $@

# An empty library whose long name the loader replaces with the host's path.
$(BUILD)/placeholder.so:
	mkdir -p $(@D)
	$(CXX) -shared -xc++ /dev/null -Wl,-soname,$(PLACEHOLDER_PREFIX)$$(printf '%04000d' 0) -o $@

$(BUILD)/library.so: $(LIBRARY_INPUTS) $(BUILD)/placeholder.so
	$(LINK) $(LIBRARY_INPUTS) -Wl,--no-as-needed $(BUILD)/placeholder.so -o $@

$(BUILD)/loader.o: loader/loader.cpp $(BUILD)/library.so
	$(COMPILE) -Wall $(LOADER_DEFINES) -c $< -o $@

$(OUTPUT)/pailfs.duckdb_extension: $(BUILD)/loader.o $(OUTPUT)/pailfs.inputs
	$(LINK) $< -o $@.partial
	$(APPEND_FOOTER)

$(CRATE_LIBRARY): duckdb.mk | $(CRATE_SOURCE)/manifest.json
	$(MAKE) --file duckdb.mk DUCKDB=$(CRATE_SOURCE) LIBRARY_DIRECTORY=$(@D)

$(BUILD)/release/%.o: release/%.cpp $(EMBEDDED_BINARY)
	mkdir -p $(@D)
	$(COMPILE) -Wall $(RELEASE_DEFINES) -c $< -o $@

$(OUTPUT)/embedded/pailfs.duckdb_extension: $(BUILD)/loader.o $(BUILD)/release/embedded_binary.o
$(OUTPUT)/static/pailfs.duckdb_extension $(OUTPUT)/embedded/pailfs.duckdb_extension: $(STATIC_INPUTS)
	mkdir -p $(@D)
	$(LINK) -Wl,--no-undefined $(filter-out %.inputs,$^) -o $@.partial
	$(APPEND_FOOTER)

lint: $(addprefix tidy/,$(wildcard cpp/*/*.cpp loader/*.cpp release/*.cpp))
	clang-format --dry-run --Werror $(wildcard cpp/*.hpp cpp/*/*.?pp loader/*.cpp release/*.cpp)

tidy/%: % | $(DUCKDB_MARKER) $(RUST_LIBRARY)
	clang-tidy --quiet $< -- -std=c++17 -DNDEBUG -Wno-deprecated-declarations $(INCLUDES) $(LOADER_DEFINES) $(RELEASE_DEFINES)

-include $(OBJECTS:.o=.d)
