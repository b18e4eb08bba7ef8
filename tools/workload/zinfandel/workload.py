"""Parameters and constants that define the content of the database at every commit.

Commit 0 creates the schema and the customers. Commit `n` inserts `batch_size` shipments with
consecutive sequence numbers. It also marks every `DELAY_STRIDE`-th shipment of commit
`n - DELAY_LAG_COMMITS` as delayed, and inserts one event for each of those.
"""

from dataclasses import dataclass
from typing import Literal

DATABASE_FILE_NAME = "zinfandel.duckdb"

REGIONS = ("Alentejo", "Barossa", "Mendoza", "Napa", "Puglia")
TIER_COUNT = 3
MAX_WEIGHT_GRAMS = 30_000
MAX_PRICE_CENTS = 50_000
DELAY_STRIDE = 10
DELAY_LAG_COMMITS = 2
# Shipment `n` is created `n` milliseconds after 2026-01-01T00:00:00.
START_EPOCH_MILLISECONDS = 1_767_225_600_000

# Customer, weight and price repeat with this period, so the oracle's cost does not depend on the
# row count. The period is prime, so that no two row groups or blocks have the same content.
ATTRIBUTE_PERIOD = 1_000_003
HASH_MODULUS = 2**31 - 1
CUSTOMER_MULTIPLIER = 1_103_515_245
WEIGHT_MULTIPLIER = 742_938_285
PRICE_MULTIPLIER = 950_706_376
# A document is a list of 64-bit words: a hash of the row, XORed with one constant for each index.
# That is incompressible, and ten times faster to generate than a digest for each word.
WORD_BYTES = 8
_WORD_MULTIPLIER = 0x9E3779B97F4A7C15

KeyType = Literal["sequential", "uuid"]


@dataclass(frozen=True)
class Workload:
    """The parameters of one database. Commit 0 stores them in its `workload` table."""

    seed: int = 1
    key_type: KeyType = "sequential"
    batch_size: int = 5_000
    customer_count: int = 10_000
    document_bytes: int = 0
    depot_count: int = 0

    def __post_init__(self) -> None:
        if not 0 <= self.seed < HASH_MODULUS:
            raise ValueError(f"seed must be in [0, {HASH_MODULUS}), got {self.seed}")
        if self.key_type not in ("sequential", "uuid"):
            raise ValueError(f"key_type must be 'sequential' or 'uuid', got {self.key_type!r}")
        for name, value, divisor, minimum in (
            ("batch_size", self.batch_size, DELAY_STRIDE, DELAY_STRIDE),
            ("customer_count", self.customer_count, 1, 1),
            ("document_bytes", self.document_bytes, WORD_BYTES, 0),
            ("depot_count", self.depot_count, 1, 0),
        ):
            if value < minimum or value % divisor:
                raise ValueError(
                    f"{name} must be a multiple of {divisor} and at least {minimum}, got {value}"
                )

    def count_shipments(self, commit_number: int) -> int:
        """Return the row count of `shipments` after `commit_number`; 0 if that is negative."""
        return max(commit_number, 0) * self.batch_size

    def list_document_masks(self) -> list[int]:
        """Return the constant for each word of a document."""
        return [i * _WORD_MULTIPLIER % 2**64 for i in range(self.document_bytes // WORD_BYTES)]

    def get_delay_limit(self, commit_number: int) -> int:
        """Return the lowest sequence number whose status is not final after `commit_number`."""
        return self.count_shipments(commit_number - DELAY_LAG_COMMITS)
