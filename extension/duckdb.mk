# Compiles DuckDB's source into $(DUCKDB)/libduckdb.a, for the static build. The Makefile runs this
# as a sub-make, because the list of files exists only after it has unpacked the source.

read_manifest = $(shell python3 -c 'import json, sys; \
	print(*json.load(open("$(DUCKDB)/manifest.json"))["base"]["$(1)"])')
INCLUDES := $(addprefix -I$(DUCKDB)/,$(call read_manifest,include_dirs))
OBJECTS := $(patsubst duckdb/%,$(DUCKDB)/objects/%.o,$(call read_manifest,cpp_files))

.DELETE_ON_ERROR:
$(DUCKDB)/libduckdb.a: $(OBJECTS)
	$(AR) rcs $@ $^

$(DUCKDB)/objects/%.o: $(DUCKDB)/%
	mkdir -p $(@D)
	$(CXX) -std=c++17 -O2 -DNDEBUG -fPIC -w -ffunction-sections -fdata-sections $(INCLUDES) -c $< -o $@
