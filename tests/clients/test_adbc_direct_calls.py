"""The ADBC driver is also corrected in a library that is linked with `-Bsymbolic`."""

import os
import platform
import re
import struct
from pathlib import Path

import _duckdb
import pytest

from clients.test_adbc import PROLOGUE
from clients.test_recipes import CLIENT_PROGRAMS, URL, install_extension  # noqa: F401
from e2e.commands import run_program
from e2e.conftest import cleanup, open_reader, store  # noqa: F401
from e2e.daemons import create_unique_url  # noqa: F401

REDIRECTED_SYMBOL = (
    r"duckdb_data_chunk_from_arrow|duckdb_destroy_extracted|duckdb_extract_statements"
    r"|\w+18MaterializeStreamsEv|\w+18BatchToArrayStreamE\w+|_ZN11duckdb_adbc6IngestE\w+"
    r"|_ZN6duckdb17PreparedStatement6SubmitERSt13unordered_map\w+"
)


def copy_library_with_direct_calls(directory):
    """Binds the driver's calls of the redirected functions as `-Bsymbolic` does."""
    path = Path(_duckdb.__file__)
    content = bytearray(path.read_bytes())
    relocations = run_program("readelf", "--relocs", "--wide", path)
    slot_pattern = r"(?m)^(\w+) +(\w+) R_X86_64_JUMP_SLOT +(\w+) "
    other_info = int(re.search(slot_pattern + "malloc@", relocations)[2], 16)
    functions = {}
    for *numbers, name in re.findall(slot_pattern + f"({REDIRECTED_SYMBOL}) ", relocations):
        slot, info, functions[name] = (int(number, 16) for number in numbers)
        relocation_offset = content.index(struct.pack("QQ", slot, info))
        struct.pack_into("QQ", content, relocation_offset, slot, other_info)
    driver = next(address for name, address in functions.items() if "6Ingest" in name)
    bounds = f"--start-address={driver - 200_000}", f"--stop-address={driver + 200_000}"
    code = run_program("objdump", "--disassemble", "--file-offsets", *bounds, path)
    call_pattern = (
        rf"(\w+):\t(e8|e9) .*\t\w+ +(\w+) <({REDIRECTED_SYMBOL})@plt> \(File Offset: (\w+)"
    )
    calls = re.findall(call_pattern, code)
    assert len({call[3] for call in calls}) == len(functions) == 7
    for call_address, opcode, stub_address, name, stub_offset in calls:
        # The rest of the library reaches the function through its stub, which needs no slot now.
        for address, new_opcode in [(call_address, opcode), (stub_address, "e9")]:
            offset = int(address, 16) - int(stub_address, 16) + int(stub_offset, 16)
            displacement = functions[name] - int(address, 16) - 5
            struct.pack_into("<Bi", content, offset, int(new_opcode, 16), displacement)
    (directory / path.name).write_bytes(content)
    return directory / path.name


@pytest.mark.skipif(platform.machine() != "x86_64", reason="only its calls are redirected")
def test_driver_with_direct_calls_is_corrected(open_reader, tmp_path):  # noqa: F811
    library_path = copy_library_with_direct_calls(tmp_path)
    source = f"""
        assert adbc_driver_duckdb.driver_path() == "{library_path}"
        cursor.adbc_ingest("items", rows, "replace")
        cursor.execute("INSERT INTO loads VALUES (?)", [1])
        for _ in range(2):
            check_error("", cursor.execute, "SELEC 1")
    """
    environment = {**os.environ, "PYTHONPATH": str(tmp_path)}
    run_program(CLIENT_PROGRAMS / "python", "-c", PROLOGUE + source, env=environment)
    library_path.unlink()
    query = "SELECT row_count, (SELECT count(*) FROM items) FROM loads"
    assert open_reader(URL).execute(query).fetchall() == [(1, 100)]
