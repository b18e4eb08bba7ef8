"""Decides whether the writer may refuse a statement."""

import re

import duckdb

from differential.connections import Refusal
from differential.tables import TEMPORARY_MACRO_NAME

# A commit needs a checkpoint, which an idle transaction blocks.
_IDLE_TRANSACTION = re.compile(r"\bidle\b")
_BLOCKED_CHECKPOINT = "Cannot CHECKPOINT: there are other write transactions active"
_MISSED_ROW_CONFLICT = re.compile(
    "would not get the default of|one of the changes would be lost|conflict on a foreign key"
)
_MISSED_SCHEMA_CONFLICT = re.compile(
    "has changed its definition|another transaction created an index"
)
_CONFLICT = re.compile(
    r"[Cc]onflict|another transaction|has been altered|[Cc]onstraint violat|outstanding updates"
    r"|uncommitted|[Dd]epende|Violates foreign key|Duplicate key"
)
_STATEMENT_ERROR_TYPES = (
    duckdb.BinderException,
    duckdb.CatalogException,
    duckdb.ConstraintException,
    duckdb.ConversionException,
    duckdb.DependencyException,
    duckdb.InvalidInputException,
    duckdb.InvalidTypeException,
    duckdb.NotImplementedException,
)


def is_blocked_by_transaction(refusal: Refusal) -> bool:
    """Whether `refusal` is correct while another connection is idle in a transaction."""
    return bool(_IDLE_TRANSACTION.search(refusal.message)) or _BLOCKED_CHECKPOINT in refusal.message


def is_index_on_temporary_macro(refusal: Refusal) -> bool:
    """Whether the writer refused an index that a local file could not use after a reopen."""
    return "keys of index" in refusal.message and TEMPORARY_MACRO_NAME in refusal.message


def is_conflict_missed_locally(
    refusal: Refusal, has_missed_commit: bool, has_open_schema_change: bool
) -> bool:
    """Whether the writer refused a transaction that a local file commits, with a wrong result.

    `has_missed_commit` says whether another connection has committed since that transaction began,
    and `has_open_schema_change` whether another's open transaction has changed the catalog.
    """
    if _MISSED_SCHEMA_CONFLICT.search(refusal.message):
        return has_missed_commit or has_open_schema_change
    return has_missed_commit and bool(_MISSED_ROW_CONFLICT.search(refusal.message))


def is_conflict(refusal: Refusal) -> bool:
    """Whether another transaction is the cause, so that a repeated transaction can succeed."""
    error_types = (duckdb.TransactionException, duckdb.ConstraintException)
    return refusal.error_type in error_types and bool(_CONFLICT.search(refusal.message))


def is_possible_locally(refusal: Refusal) -> bool:
    """Whether concurrent transactions on a local file can get this kind of error.

    Their order is unknown, so the local file cannot repeat them.
    """
    if refusal.error_type is duckdb.TransactionException:
        return is_conflict(refusal)
    return refusal.error_type in _STATEMENT_ERROR_TYPES
