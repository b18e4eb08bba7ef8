"""The arguments that `open_writer` and `open_reader` share. The extension validates them."""

import errno
import math
import os
import re
from collections.abc import Mapping, Sequence
from datetime import datetime, timedelta
from numbers import Number
from pathlib import Path

from .errors import MountError
from .extension import check_duckdb_version, get_extension_path
from .sql import SettingValue

# The options of ATTACH that keywords, or the package itself, set.
_RESERVED_ATTACH_OPTIONS = frozenset(
    "at cache_directory database environment idle_timeout if_active lease main_database "  # noqa: SIM905
    "max_staleness mount_options profile sharing_key snapshot takeover type url writer".split()
)
_SURROGATE_PATTERN = re.compile("[\ud800-\udfff]")


class Options:
    """Everything that is needed to attach a volume, now or in a forked child.

    The environment is copied, so that a later instance uses the same endpoint and credentials.
    """

    def __init__(
        self,
        url: str,
        database: str | os.PathLike[str] | None,
        cache_directory: str | os.PathLike[str] | None,
        config: Mapping[str, SettingValue] | None,
        mount_options: Sequence[str],
        attach_options: Mapping[str, SettingValue] | None,
        profile: str | None = None,
    ) -> None:
        check_duckdb_version()
        if not isinstance(url, str):
            raise TypeError(
                f"url must be a str of the form s3://bucket/prefix, not {type(url).__name__}"
            )
        if isinstance(mount_options, str):
            raise TypeError("mount_options must be a sequence of arguments, not one string")
        self.url = url
        self.extension_path = get_extension_path()
        self.config = _lower_names(config)
        self.attach_options = _lower_names(attach_options)
        if reserved_names := sorted(_RESERVED_ATTACH_OPTIONS & self.attach_options.keys()):
            raise ValueError(f"attach_options must not contain {', '.join(reserved_names)}")
        for name, value in self.attach_options.items():
            # The text of another type, such as "None", would be a valid encryption key.
            is_nan = isinstance(value, float) and math.isnan(value)
            if is_nan or not isinstance(value, str | Number | list | os.PathLike):
                raise TypeError(
                    f"attach_options[{name!r}] must be a str, a number, a bool or a list, "
                    f"not {'NaN' if is_nan else type(value).__name__}"
                )
        self.attach_options |= {
            "url": url,
            "mount_options": list(map(str, mount_options)),
            "environment": _list_environment(),
            "main_database": True,
        }
        self.cache_directory = None
        if cache_directory is not None:
            self.cache_directory = Path(cache_directory).expanduser().resolve()
            _create_cache_directory(self.cache_directory)
            self.attach_options["cache_directory"] = str(self.cache_directory)
        if profile is not None:
            self.attach_options["profile"] = profile
        if database is not None:
            self.attach_options["database"] = os.fspath(database)


def format_time(at: datetime | timedelta | str | None) -> str | None:
    """Returns the text of the option `at`."""
    if isinstance(at, datetime):
        if at.utcoffset() is None:
            raise ValueError(f"at={at} has no time zone; pass at.astimezone() for local time")
        return at.isoformat()
    if isinstance(at, timedelta):
        return f"{abs(at) // timedelta(microseconds=1)}us"
    if at is None or isinstance(at, str):
        return at
    raise TypeError(f"at must be a datetime, a timedelta or a str, not {type(at).__name__}")


def _create_cache_directory(path: Path) -> None:
    """On a full disk, the daemon creates it later."""
    try:
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise MountError(f"cache_directory is not usable: {error}") from error


def _lower_names(values: Mapping[str, SettingValue] | None) -> dict[str, SettingValue]:
    return {name.lower(): value for name, value in (values or {}).items()}


def _list_environment() -> list[str]:
    """Omits the variables that are not UTF-8, which SQL cannot express."""
    variables = (f"{name}={value}" for name, value in os.environ.items())
    return [variable for variable in variables if not _SURROGATE_PATTERN.search(variable)]
