"""The expected answer of every dashboard at any commit, computed without DuckDB or pailfs.

The oracle holds one period of the shipment attributes, so its time and memory do not depend on the
size of the database.
"""

import functools
import hashlib
import uuid
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from zinfandel import dashboards
from zinfandel import workload as constants
from zinfandel.dashboards import Query, Rows
from zinfandel.workload import ATTRIBUTE_PERIOD, DELAY_STRIDE, REGIONS, Workload

Column = NDArray[np.int64]


def compute_expected_rows(workload: Workload, dashboard: str, key: int, commit_number: int) -> Rows:
    """Return the rows that `dashboard` must return for `key` in the snapshot of `commit_number`."""
    return _ORACLES[dashboard](Query(workload, commit_number, key), _compute_attributes(workload))


class _PeriodicColumn:
    """A column of `shipments` whose values repeat every `ATTRIBUTE_PERIOD` rows."""

    def __init__(self, values: Column) -> None:
        self.values = values

    def take_rows(self, sequence_numbers: Column) -> Column:
        return self.values[sequence_numbers % ATTRIBUTE_PERIOD]

    def get_value(self, sequence_number: int) -> int:
        return int(self.values[sequence_number % ATTRIBUTE_PERIOD])

    def sum_range(self, sequence_numbers: range) -> int:
        return self._sum_prefix(sequence_numbers.stop) - self._sum_prefix(sequence_numbers.start)

    def _sum_prefix(self, row_count: int) -> int:
        period_count, remainder = divmod(row_count, ATTRIBUTE_PERIOD)
        return period_count * int(self.values.sum()) + int(self.values[:remainder].sum())


class _Attributes:
    """The pseudorandom columns of `shipments`."""

    def __init__(self, workload: Workload) -> None:
        def compute_hashes(multiplier: int) -> Column:
            modulus = constants.HASH_MODULUS
            indexes = np.arange(ATTRIBUTE_PERIOD, dtype=np.int64)
            base = (indexes * multiplier + workload.seed) % modulus
            return base * base % modulus * base % modulus

        # Squaring a uniform value makes low customer ids far more frequent.
        uniform = compute_hashes(constants.CUSTOMER_MULTIPLIER) % 2**16
        customers = uniform * uniform * workload.customer_count // 2**32
        weights = 1 + compute_hashes(constants.WEIGHT_MULTIPLIER) % constants.MAX_WEIGHT_GRAMS
        prices = 1 + compute_hashes(constants.PRICE_MULTIPLIER) % constants.MAX_PRICE_CENTS
        self.customer = _PeriodicColumn(customers)
        self.weight = _PeriodicColumn(weights)
        self.price = _PeriodicColumn(prices)
        self.tier_price = _PeriodicColumn(prices * (1 + customers % constants.TIER_COUNT))


_compute_attributes = functools.lru_cache(maxsize=4)(_Attributes)


def _list_window(query: Query, commit_count: int) -> Column:
    return np.arange(query.get_window_start(commit_count), query.shipment_count, dtype=np.int64)


def _mask_delayed(query: Query, numbers: Column) -> NDArray[np.bool_]:
    delay_limit = query.workload.get_delay_limit(query.commit_number)
    return np.equal(numbers % DELAY_STRIDE, 0) & (numbers < delay_limit)


def _list_delayed(query: Query) -> range:
    return range(0, query.workload.get_delay_limit(query.commit_number), DELAY_STRIDE)


def _get_event_commit(query: Query, sequence_number: int) -> int:
    return sequence_number // query.workload.batch_size + 1 + constants.DELAY_LAG_COMMITS


def _sum_numbers(numbers: range) -> int:
    return len(numbers) * (numbers[0] + numbers[-1]) // 2 if numbers else 0


def _compute_regional_summary(query: Query, attributes: _Attributes) -> Rows:
    window = _list_window(query, dashboards.RECENT_COMMIT_COUNT)
    region_indexes = attributes.customer.take_rows(window) % len(REGIONS)
    rows: Rows = []
    for index, region in enumerate(REGIONS):
        numbers = window[region_indexes == index]
        if len(numbers):
            weight = int(attributes.weight.take_rows(numbers).sum())
            rows.append([region, len(numbers), weight, int(_mask_delayed(query, numbers).sum())])
    oldest = query.workload.get_delay_limit(query.commit_number - dashboards.RECENT_COMMIT_COUNT)
    return [*rows, ["events", len(_list_delayed(query)) - oldest // DELAY_STRIDE, 0, 0]]


def _compute_customer_activity(query: Query, attributes: _Attributes) -> Rows:
    window = _list_window(query, dashboards.CUSTOMER_COMMIT_COUNT)
    window = window[attributes.customer.take_rows(window) == query.key]
    is_delayed = _mask_delayed(query, window)
    return [
        [status, len(numbers), int(attributes.price.take_rows(numbers).sum()), int(numbers[-1])]
        for status, numbers in (("delayed", window[is_delayed]), ("on_time", window[~is_delayed]))
        if len(numbers)
    ]


def _compute_delay_report(query: Query, attributes: _Attributes) -> Rows:
    window = _list_window(query, dashboards.RECENT_COMMIT_COUNT)
    numbers = window[_mask_delayed(query, window)]
    customers = attributes.customer.take_rows(numbers)
    prices = attributes.price.take_rows(numbers)
    counts = np.bincount(customers)
    return [
        [f"Customer {customer}", int(counts[customer]), int(prices[customers == customer].sum())]
        for customer in np.argsort(-counts, kind="stable")[: dashboards.TOP_CUSTOMER_COUNT]
        if counts[customer]
    ]


def _compute_track_shipment(query: Query, attributes: _Attributes) -> Rows:
    if query.shipment_count == 0:
        return []
    workload, number = query.workload, query.tracked_sequence_number
    key_uuid = uuid.UUID(hashlib.md5(f"{workload.seed}:{number}".encode()).hexdigest())
    is_delayed = number in _list_delayed(query)
    shipment = [
        str(key_uuid if workload.key_type == "uuid" else number),
        number,
        attributes.customer.get_value(number),
        constants.START_EPOCH_MILLISECONDS + number,
        attributes.weight.get_value(number),
        attributes.price.get_value(number),
        "delayed" if is_delayed else "on_time",
        sum(mask ^ (key_uuid.int >> 64) for mask in workload.list_document_masks()),
    ]
    event = [number // DELAY_STRIDE, _get_event_commit(query, number), "delayed"]
    return [shipment, event] if is_delayed else [shipment]


def _compute_full_scan(query: Query, attributes: _Attributes) -> Rows:
    delayed = _list_delayed(query)
    rows: Rows = []
    for numbers in [*query.list_scan_slices(), range(0)]:
        first, stop = (len(range(0, end, DELAY_STRIDE)) for end in (numbers.start, numbers.stop))
        rows.append(
            [
                len(numbers),
                attributes.weight.sum_range(numbers),
                attributes.tier_price.sum_range(numbers),
                _sum_numbers(delayed[first:stop]),
                len(numbers) * constants.START_EPOCH_MILLISECONDS + _sum_numbers(numbers),
                len(numbers) * query.workload.document_bytes // constants.WORD_BYTES,
            ]
        )
    events, commits = range(len(delayed)), range(query.commit_number + 1)
    return [*rows, [len(events), _sum_numbers(events)], [len(commits), _sum_numbers(commits)]]


def _compute_index_audit(query: Query, attributes: _Attributes) -> Rows:
    numbers = [n for n in query.list_audited_sequence_numbers() if n < query.shipment_count]
    delayed = [n for n in numbers if n in _list_delayed(query)]
    shipments = [len(numbers), sum(map(attributes.weight.get_value, numbers))]
    events = [len(delayed), sum(_get_event_commit(query, number) for number in delayed)]
    return [shipments] * 4 + [events] * 2


_ORACLES: dict[str, Callable[[Query, _Attributes], Rows]] = {
    "regional_summary": _compute_regional_summary,
    "customer_activity": _compute_customer_activity,
    "delay_report": _compute_delay_report,
    "track_shipment": _compute_track_shipment,
    "full_scan": _compute_full_scan,
    "index_audit": _compute_index_audit,
}
