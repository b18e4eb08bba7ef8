"""Checkpoints one database of a volume through the extension. recovery.rs runs this."""

import os
import sys

import duckdb


def quote_literal(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def recover_database(
    extension: str, url: str, database: str, temporary: str, socket: str = ""
) -> None:
    """Attaches to the mount at `socket`, or else starts a daemon."""
    options = f"WRITER, DATABASE {quote_literal(database)}, "
    if socket:
        options += f"SOCKET {quote_literal(socket)}"
    else:
        options += f"CACHE_DIRECTORY {quote_literal(temporary)}, MOUNT_OPTIONS ['--cache-size=0']"
    if key := os.environ.get("PAILFS_ENCRYPTION_KEY"):
        options += f", ENCRYPTION_KEY {quote_literal(key)}"
    with duckdb.connect(
        config={
            "allow_unsigned_extensions": True,
            "autoinstall_known_extensions": False,
            "temp_directory": temporary,
        }
    ) as connection:
        connection.execute(f"LOAD {quote_literal(extension)}")
        connection.execute(os.environ.get("PAILFS_RECOVERY_SQL", ""))
        connection.execute(f"ATTACH {quote_literal(f'pailfs:{url}')} AS recovered ({options})")
        connection.execute("CHECKPOINT recovered")


try:
    recover_database(*sys.argv[1:])
except duckdb.Error as error:
    # The later lines can quote the statement, which has the key.
    sys.exit(str(error).partition("\n")[0])
