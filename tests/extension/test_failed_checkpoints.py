"""A checkpoint that fails ends only its writer."""

from extension.attachments import create_attach_function, fetch_row  # noqa: F401
from extension.clients import BASE_CONFIG


def test_process_survives_a_checkpoint_that_runs_out_of_memory(
    attach, url, tmp_path, start_python, monkeypatch
):
    """One row group's task fails early, while the others fill the blocks that it has shared."""
    columns = [f"(hash(range, {index}) % 100)::TINYINT" for index in range(400)]
    columns[20] = "if(range = 5000, repeat('x', 70_000_000), '')"
    config = BASE_CONFIG | {"threads": 4, "temp_directory": str(tmp_path / "spill")}
    monkeypatch.setenv("MALLOC_PERTURB_", "165")
    client = start_python(f'''
        import duckdb
        from testkit.instances import connect_with_extension
        for _ in range(3):
            writer = connect_with_extension({config})
            writer.execute("""
                SET enable_progress_bar = false;
                SET checkpoint_threshold = '1GB'; SET enable_optimistic_write = false;
                ATTACH 'pailfs:{url}?writer=true&cache_directory={tmp_path}/cache' AS db
                (ROW_GROUP_SIZE 2048, BLOCK_SIZE 16384)
            """)
            # An uncommitted schema change postpones the automatic checkpoint.
            blocker = writer.cursor().execute("BEGIN; CREATE TABLE db.uncommitted (id INT)")
            writer.execute("""
                CREATE OR REPLACE TABLE db.items AS SELECT {", ".join(columns)} FROM range(8192);
                SET memory_limit = '60MB'
            """)
            blocker.close()
            try:
                writer.execute("CHECKPOINT db")
            except duckdb.IOException as error:
                print("memory limit" in str(error))
            writer.close()
    ''')
    assert (client.stdout.read().split(), client.wait()) == ([b"True"] * 3, 0)
    assert fetch_row(attach("reader"), "SELECT count(*) FROM items") == (8192,)
