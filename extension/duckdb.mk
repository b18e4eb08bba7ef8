# Compiles DuckDB's source into $(LIBRARY_DIRECTORY)/libduckdb.a, for the static build. The Makefile
# runs this as a sub-make, because the list of files exists only after it has unpacked the source.

read_manifest = $(shell python3 -c 'import json, sys; \
	print(*json.load(open("$(DUCKDB)/manifest.json"))["base"]["$(1)"])')
INCLUDES := $(addprefix -I$(DUCKDB)/,$(call read_manifest,include_dirs))
OBJECTS := $(patsubst duckdb/%,$(LIBRARY_DIRECTORY)/objects/%.o,$(call read_manifest,cpp_files))
OBJCOPY := $(shell $(CXX) -print-prog-name=objcopy)

.DELETE_ON_ERROR:
# cpp/adapter/process_exit.cpp defines the renamed symbol, and says why.
$(LIBRARY_DIRECTORY)/libduckdb.a: $(OBJECTS) duckdb.mk
	rm -f $@
	$(AR) rcs $@ $(OBJECTS)
	$(OBJCOPY) --redefine-sym __cxa_thread_atexit=pailfs_defer_thread_local_destructor $@

$(LIBRARY_DIRECTORY)/objects/%.o: $(DUCKDB)/%
	mkdir -p $(@D)
	$(CXX) -std=c++17 -O2 -DNDEBUG -fPIC -w -ffunction-sections -fdata-sections $(INCLUDES) -c $< -o $@
