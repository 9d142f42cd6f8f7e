"""The plugins of this directory, in a pytest run of their own."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from longest_first import make_batches
from worker_isolation import divide_cpus

HEADER = """
import json, os, pathlib, tempfile, pytest
def record(value):
    with open("records", "a") as file:
        print(json.dumps(value), file=file)
"""


@pytest.fixture
def run_pytest(tmp_path):
    """Return a function that runs a test file, and returns pytest's result and the records."""
    def run_source(source, *arguments):
        (tmp_path / "test_example.py").write_text(HEADER + source)
        (tmp_path / "records").write_text("")
        result = subprocess.run(
            [sys.executable, "-m", "pytest", "-p", "longest_first", "-p", "repetition",
             "-p", "worker_isolation", "--basetemp", tmp_path / "base", *arguments],
            cwd=tmp_path, capture_output=True, text=True,
            env=os.environ | {"PYTHONPATH": str(Path(__file__).parent),
                              "XDG_CACHE_HOME": str(tmp_path)})
        print(result.stdout, result.stderr)
        return result, list(map(json.loads, (tmp_path / "records").read_text().splitlines()))

    return run_source


@pytest.mark.parametrize("cpus, worker_count, expected", [
    ([0, 1, 8, 9], 2, [[0, 1], [8, 9]]),
    ([0, 1, 2, 3, 4, 5, 6], 2, [[0, 1, 2], [3, 4, 5]]),
    ([0, 1, 2], 2, [[0, 1], [2, 0]]),
    ([5], 2, [[5], [5]]),
])
def test_workers_share_cpus_only_if_there_are_too_few(cpus, worker_count, expected):
    assert divide_cpus(cpus, worker_count) == expected


def test_batches_have_one_file_and_a_limited_duration():
    durations = {"a::1": 1, "a::2": 2, "a::3": 100, "a::4": 1, "b::1": 20}
    assert make_batches([*durations, "b::new"], durations) == [[2], [4, 5], [0, 1], [3]]


def test_second_run_starts_with_the_longest_test(run_pytest):
    source = """
@pytest.mark.parametrize("seconds", [1, 100, 40])
def test_example(seconds, request):
    record(seconds)
    class Plugin:
        @pytest.hookimpl(tryfirst=True)
        def pytest_runtest_logreport(self, report):
            if report.nodeid == request.node.nodeid:
                report.duration = seconds
    request.config.pluginmanager.register(Plugin())
"""
    assert [run_pytest(source, "-n1")[1] for _ in range(2)] == [[1, 100, 40], [100, 40, 1]]


def test_crashed_worker_fails_the_run_and_loses_no_other_test(run_pytest):
    result, records = run_pytest("""
@pytest.mark.parametrize("index", range(8))
def test_example(index):
    record(index)
    if index == 1:
        os._exit(1)
""", "-n1")
    assert "1 failed, 7 passed" in result.stdout
    assert sorted(records) == list(range(8))


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_workers_are_isolated_and_keep_only_the_files_of_failed_tests(run_pytest, tmp_path):
    _, records = run_pytest("""
@pytest.mark.parametrize("index", range(14))
def test_example(index, tmp_path):
    (tmp_path / f"file{index}").touch()
    record([os.getsid(0), *(os.readlink(f"/proc/self/ns/{name}") for name in ("net", "mnt")),
            *(os.stat(path).st_dev for path in ("/run", tempfile.gettempdir(), tmp_path))])
    assert index != 1
""", "-n2")
    assert [len(set(values)) for values in zip(*records)] == [2] * 6
    assert [path.name for path in tmp_path.glob("base/*/test_*/*")] == ["file1"]


def test_tmp_path_names_are_unique_in_a_worker(run_pytest):
    _, records = run_pytest("""
@pytest.mark.parametrize("index", range(2))
def test_with_a_name_of_which_pytest_uses_only_the_start(index, tmp_path):
    record(tmp_path.name)
""", "-n1")
    assert len(set(records)) == 2


def test_one_failed_repetition_fails_the_run(run_pytest):
    result, records = run_pytest("""
def test_example():
    record(pathlib.Path(f"/proc/self/task/{os.getpid()}/children").read_text().split())
    assert len(open("records").readlines()) != 2
""", "--repeat-under-load=3")
    assert result.returncode == 1 and "1 failed, 2 passed" in result.stdout
    assert [len(child_pids) for child_pids in records] == [1, 1, 1]
