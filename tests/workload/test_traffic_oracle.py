"""The oracle of the traffic benchmarks accepts right answers, and rejects stale and wrong ones."""

import duckdb
import pytest
from benchmarks.traffic.oracle import are_rows_equal, check_answers
from benchmarks.traffic.queries import Answer, Query
from benchmarks.traffic.sliding import SlidingWorkload

WORKLOAD = SlidingWorkload(1000)
NEWEST_TRIP_QUERY = Query("newest", "SELECT max(trip_id) FROM trips")


@pytest.fixture
def check_answer(tmp_path):
    source = tmp_path / "source.duckdb"
    with duckdb.connect(source) as connection:
        connection.execute(";".join(WORKLOAD.build_load_statements()))

    def check_answer(actual_commit_number, commit_numbers):
        rows = [(WORKLOAD.count_rows(actual_commit_number) - 1,)]
        answer = Answer(NEWEST_TRIP_QUERY, rows, 0, 0, 0, commit_numbers.start, commit_numbers)
        check_answers(WORKLOAD, source, tmp_path / "copy.duckdb", [answer])

    return check_answer


@pytest.mark.parametrize("commit_numbers", [range(2, 3), range(1, 3), range(2, 4)])
def test_answer_of_a_possible_commit_is_accepted(check_answer, commit_numbers):
    check_answer(2, commit_numbers)


@pytest.mark.parametrize("commit_numbers", [range(3, 4), range(2), range(3, 5), range(2, 2)])
def test_answer_of_another_commit_is_rejected_also_from_the_memo(check_answer, commit_numbers):
    for _ in range(2):
        with pytest.raises(RuntimeError, match="wrong answer"):
            check_answer(2, commit_numbers)


def test_only_the_last_digits_of_floats_may_differ():
    assert are_rows_equal([(1, 0.1 + 0.2)], [(1, 0.3)])
    assert not are_rows_equal([(0.3000001,)], [(0.3,)])
    assert not are_rows_equal([(10**15 + 1,)], [(10**15,)])
    assert not are_rows_equal([(1,)], [(1.0,)])
    assert not are_rows_equal([(1,), (2,)], [(2,), (1,)])
    assert not are_rows_equal([(1,)], [(1,), (1,)])
