"""Checks one answer on a writer, a reader and the next writer, before and after a checkpoint."""

from extension.attachments import wait_for_writer


def check_all_clients(attach, writer, answers):
    """`answers` maps each query to its expected rows."""

    def check_client(connection, description):
        actual = {query: connection.execute(query).fetchall() for query in answers}
        assert actual == answers, f"{description} has {actual}"

    check_client(writer, "the writer")
    reader = attach("reader")
    check_client(reader, "a reader")
    successor = attach("successor", writer=True)
    check_client(successor, "the next writer")
    successor.execute("CHECKPOINT")
    check_client(successor, "the next writer, after a checkpoint,")
    wait_for_writer(reader, successor)
    check_client(reader, "a reader, after a checkpoint,")
