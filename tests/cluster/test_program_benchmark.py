"""tools/compare_programs.py, with the jobs that need no image tools."""

import subprocess
from pathlib import Path

TOOL = Path(__file__).parents[2] / "tools/compare_programs.py"


def run_benchmark(*systems):
    return subprocess.run(
        [TOOL, *systems, "--rounds", "1", "--scale", "0.02", "--groups", "log", "scratch"],
        capture_output=True, text=True)


def test_jobs_are_compared_and_leave_no_files(shared_cluster, tmp_path):
    writer, reader = shared_cluster.mounts[:2]
    result = run_benchmark(f"local={tmp_path},{tmp_path}", f"cluster={writer},{reader}")
    assert result.returncode == 0, result.stderr
    assert "|Time over local|cluster|" in result.stdout and "|Geometric mean|" in result.stdout
    assert not list(reader.glob("programs-*"))


def test_reader_that_lacks_the_files_fails_the_run(shared_cluster, tmp_path):
    result = run_benchmark(f"split={tmp_path},{shared_cluster.mounts[0]}")
    assert result.returncode == 1 and "the group log failed on split" in result.stderr
