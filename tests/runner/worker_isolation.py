"""A pytest plugin that isolates the workers of pytest-xdist from each other.

Each worker gets a session and CPUs of its own. With the privileges for it, it also gets its own
network, mounts, /run and temporary file system.
"""

import os
import shlex
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

MIN_WORKER_CPU_COUNT = 2
ISOLATION_SCRIPT = Path(__file__).with_name("isolate.sh")
HAS_NAMESPACES = pytest.StashKey[bool]()
HAS_FAILED = pytest.StashKey[bool]()
# Where a worker whose files end with its namespace keeps those of failed tests.
FAILURE_DIRECTORY = pytest.StashKey[Path]()


def divide_cpus(cpus: list[int], worker_count: int) -> list[list[int]]:
    """Return each worker's CPUs. They overlap only if a worker would get too few otherwise."""
    cpu_count = min(len(cpus), max(MIN_WORKER_CPU_COUNT, len(cpus) // worker_count))
    return [[cpus[(worker_index * cpu_count + offset) % len(cpus)] for offset in range(cpu_count)]
            for worker_index in range(worker_count)]


def pytest_xdist_auto_num_workers() -> int:
    return max(1, len(os.sched_getaffinity(0)) // MIN_WORKER_CPU_COUNT)


def pytest_xdist_setupnodes(config: pytest.Config, specs: list) -> None:
    mount_point = tempfile.mkdtemp(prefix="")
    config.add_cleanup(lambda: os.rmdir(mount_point))
    namespace_command = ["unshare", "--net", "--mount", str(ISOLATION_SCRIPT), mount_point]
    probe = subprocess.run([*namespace_command, "true"], capture_output=True, text=True)
    config.stash[HAS_NAMESPACES] = probe.returncode == 0
    if probe.returncode != 0:
        namespace_command = []
        config.issue_config_time_warning(
            pytest.PytestWarning(f"the workers share their namespaces: {probe.stderr}"), 1)
    for spec, cpus in zip(specs, divide_cpus(sorted(os.sched_getaffinity(0)), len(specs))):
        spec.python = shlex.join(["setsid", "taskset", "--cpu-list", ",".join(map(str, cpus)),
                                  *namespace_command, sys.executable])


def pytest_configure_node(node) -> None:
    node.workerinput["has_namespaces"] = node.config.stash[HAS_NAMESPACES]


@pytest.hookimpl(tryfirst=True)
def pytest_configure(config: pytest.Config) -> None:
    if getattr(config, "workerinput", {}).get("has_namespaces"):
        config.stash[FAILURE_DIRECTORY] = Path(config.option.basetemp)
        config.option.basetemp = Path(tempfile.gettempdir(), "pytest")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Iterator[None]:
    """Free the memory of a test's tmp_path. That of a failed test moves to the host's disk."""
    report = (yield).get_result()
    item.stash[HAS_FAILED] = item.stash.get(HAS_FAILED, False) or report.failed
    path = getattr(item, "funcargs", {}).get("tmp_path")
    if report.when != "teardown" or not path or FAILURE_DIRECTORY not in item.config.stash:
        return
    if item.stash[HAS_FAILED] and path.exists():
        directory = item.config.stash[FAILURE_DIRECTORY]
        directory.mkdir(exist_ok=True)
        subprocess.run(["cp", "--archive", "--one-file-system", path, directory])
    subprocess.run(["rm", "--recursive", "--force", "--one-file-system", path])
    # Otherwise pytest gives the same name to a later test.
    path.mkdir(exist_ok=True)
