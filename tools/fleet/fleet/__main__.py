"""Runs the harness's command line."""

import sys

from fleet.cli import main

sys.exit(main())
