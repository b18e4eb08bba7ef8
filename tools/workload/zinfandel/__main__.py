"""Runs the workload's command line."""

import sys

from zinfandel.cli import main

sys.exit(main())
