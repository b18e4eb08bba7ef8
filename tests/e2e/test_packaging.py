"""A git URL builds a manylinux wheel, which runs the README's examples outside the checkout."""

import os
import re
import subprocess
import sys

import pytest

import pailfs
from e2e.support import count_rows
from e2e.test_documentation import INTERPRETERS, run_examples
from testkit.mount import REPOSITORY_ROOT, run_pailfs


@pytest.mark.release
@pytest.mark.timeout(1200)
def test_readme_example_runs_after_pip_install(store, open_reader, tmp_path):
    environment = {
        **{name: value for name, value in os.environ.items() if name != "PAILFS_BINARY"},
        "PATH": f"{tmp_path}/venv/bin{os.pathsep}{os.environ['PATH']}",
        # An unoptimized build in a persistent directory keeps this test short.
        "CARGO_TARGET_DIR": str(REPOSITORY_ROOT / "target/packaging-test"),
        "CARGO_PROFILE_RELEASE_OPT_LEVEL": "0",
        "CARGO_PROFILE_RELEASE_LTO": "off",
    }

    def run_command(*command, cwd=tmp_path):
        result = subprocess.run(command, cwd=cwd, env=environment, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    run_command(sys.executable, "-m", "venv", "venv")
    run_command("venv/bin/pip", "wheel", "--no-deps", f"git+{REPOSITORY_ROOT.as_uri()}")
    [wheel_path] = tmp_path.glob("*.whl")
    assert re.fullmatch(r"pailfs-[\d.]+-py3-none-manylinux_2_\d+_\w+\.whl", wheel_path.name)
    run_command("venv/bin/pip", "install", wheel_path)
    [site_packages] = tmp_path.glob("venv/lib/python*/site-packages")
    installed = {path.name for path in site_packages.iterdir()}
    assert "pailfs" in installed
    assert not installed & {"testkit", "zinfandel"}
    assert run_command("venv/bin/pailfs", "--version").startswith("pailfs ")
    extension_path = tmp_path / "venv/bin/pailfs.duckdb_extension"
    assert run_command("venv/bin/pailfs", "extension-path") == f"{extension_path}\n"

    interpreters = INTERPRETERS | {"python": ["venv/bin/python", "-c"]}
    run_examples(store, tmp_path, "README.md", interpreters, run_command)
    assert count_rows(open_reader(f"file://{tmp_path}/tmp/pailfs/shipments"), "shipments") == 1000
    assert (tmp_path / "copy.duckdb").is_file()


def test_package_version_equals_the_version_of_the_binary():
    assert run_pailfs("--version").stdout.split() == ["pailfs", pailfs.__version__]
