"""The package installs from a git URL, and runs the README's example outside the checkout."""

import os
import re
import subprocess
import sys

import pytest

import pailfs
from e2e.support import count_rows
from testkit.mount import REPOSITORY_ROOT, run_pailfs


@pytest.mark.packaging
@pytest.mark.timeout(1200)
def test_readme_example_runs_after_pip_install(store, open_reader, tmp_path):
    readme = (REPOSITORY_ROOT / "README.md").read_text()
    example = re.search(r"```python\n(.*?)```", readme, re.DOTALL)[1]
    environment = {
        **{name: value for name, value in os.environ.items() if name != "PAILFS_BINARY"},
        # An unoptimized build in a persistent directory keeps this test short.
        "CARGO_TARGET_DIR": str(REPOSITORY_ROOT / "target/packaging-test"),
        "CARGO_PROFILE_RELEASE_OPT_LEVEL": "0",
        "CARGO_PROFILE_RELEASE_LTO": "off",
    }

    def run_command(*command):
        result = subprocess.run(
            command, cwd=tmp_path, env=environment, capture_output=True, text=True
        )
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    run_command(sys.executable, "-m", "venv", "venv")
    run_command("venv/bin/pip", "install", f"git+{REPOSITORY_ROOT.as_uri()}")
    [site_packages] = tmp_path.glob("venv/lib/python*/site-packages")
    installed = {path.name for path in site_packages.iterdir()}
    assert "pailfs" in installed
    assert not installed & {"testkit", "zinfandel"}
    assert run_command("venv/bin/pailfs", "--version").startswith("pailfs ")
    extension_path = tmp_path / "venv/bin/pailfs.duckdb_extension"
    assert run_command("venv/bin/pailfs", "extension-path") == f"{extension_path}\n"

    store.s3.create_bucket(Bucket="bucket")
    run_command("venv/bin/python", "-c", example)
    assert count_rows(open_reader("s3://bucket/shipments"), "shipments") > 0


def test_package_version_equals_the_version_of_the_binary():
    assert run_pailfs("--version").stdout.split() == ["pailfs", pailfs.__version__]
