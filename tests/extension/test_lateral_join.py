"""The extension's optimizer keeps DuckDB's plan of a lateral join."""

from extension.attachments import create_attach_function, fetch_row  # noqa: F401


def test_filter_restricts_the_input_of_a_lateral_join(attach):
    """The subquery fails for any parcel but the selected one."""
    writer = attach("writer", writer=True)
    writer.execute("""
        CREATE TABLE parcels AS SELECT range AS id FROM range(1000);
        CREATE TABLE docks AS SELECT range AS id FROM range(8);
        CREATE VIEW assignments AS SELECT parcel.id, backlog.parcel_count FROM parcels parcel
        CROSS JOIN LATERAL (
            SELECT count(*) AS parcel_count FROM parcels earlier
            WHERE earlier.id < parcel.id + earlier.id * (parcel.id - 42) * (1::BIGINT << 62)
        ) backlog JOIN docks ON docks.id = backlog.parcel_count % 8
    """)
    for client in (writer, attach("reader")):
        assert fetch_row(client, "FROM assignments WHERE id = 42") == (42, 42)
