"""The benchmark commands, at sizes that check their function and not the speed."""

import json
import os
import signal
import stat
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

import pytest

from local_cluster import BINARY, run_quorumfs
from plot_load import draw_plot, read_point

SHORT_RUN = ["--clients", 2, "--directories", 2, "--warmup", 0.5]
PLOT_LOAD_PATH = Path(__file__).parents[2] / "tools/plot_load.py"


def get_operation(report, phase, name):
    return report["summary"][phase]["operations"][name]


def test_night_runs_in_a_plain_directory_and_leaves_it_empty(tmp_path):
    result = run_quorumfs("bench", "night", "--mount", tmp_path, "--duration", 1, *SHORT_RUN)
    assert "CPU per write" in result.stdout and ": 0 failures" in result.stdout
    assert list(tmp_path.iterdir()) == []


@pytest.mark.skipif(os.geteuid() != 0, reason="mknod needs root")
@pytest.mark.parametrize("name", ["null", "link"])
def test_report_does_not_replace_a_device_or_a_symlink(tmp_path, name):
    os.mknod(tmp_path / "null", stat.S_IFCHR | 0o666, os.stat(os.devnull).st_rdev)
    (tmp_path / "link").symlink_to("report.json")
    run_quorumfs("bench", "night", "--mount", tmp_path, "--duration", 1, *SHORT_RUN,
                 "--report", tmp_path / name)
    assert (tmp_path / "null").is_char_device() and (tmp_path / "link").is_symlink()
    assert (tmp_path / "report.json").exists() == (name == "link")


def test_load_plot_shows_offered_rate_and_goodput(tmp_path):
    write_counts = {}
    for rate in (400, 100):
        report = json.loads(run_quorumfs(
            "bench", "overload", "--mount", tmp_path, "--rate", rate, "--recovery-rate", 50,
            "--duration", 1, "--json", "--report", tmp_path / f"{rate}.json", *SHORT_RUN).stdout)
        latency = get_operation(report, "overload", "write")["latency"]
        assert latency["min_us"] == latency["buckets"][0][0]
        write_counts[rate] = latency["count"]
    plot = ElementTree.fromstring(subprocess.check_output(
        [sys.executable, PLOT_LOAD_PATH, "--series", "<label>", *tmp_path.glob("*.json")]))
    assert "<label>" in plot.itertext()
    points = [read_point(tmp_path / f"{rate}.json") for rate in (100, 400)]
    (curve,) = draw_plot({"label": points}).axes[0].lines
    assert list(curve.get_xdata()) == [100, 400]
    assert list(curve.get_ydata()) == [write_counts[100], write_counts[400]]


def test_night_through_two_mounts_sees_deletes(shared_cluster):
    result = shared_cluster.run_command(
        "bench", "night", "--mount", *shared_cluster.mounts, "--duration", 3,
        "--scratch-fraction", 1, "--json", *SHORT_RUN)
    report = json.loads(result.stdout)
    assert result.stderr.count(" errors") == result.stderr.count(" 0 errors") > 0
    assert get_operation(report, "night", "write")["errors"]["file_gone"] > 0
    assert report["verification"]["bytes"] > 0
    assert report["summary"]["night"]["server_cpu_us_per_write"] > 0


def test_processes_share_a_start_time_merge_and_verify_later(shared_cluster, tmp_path):
    start_time = round(time.time()) + 5

    def run_process(index):
        return shared_cluster.get_report(
            "bench", "night", "--duration", 2, "--root", tmp_path.name, "--start-at", start_time,
            "--report", tmp_path / f"report{index}", "--manifest", tmp_path / f"manifest{index}",
            "--verify-later", *SHORT_RUN)

    reports = list(ThreadPoolExecutor(2).map(run_process, range(2)))
    merged = json.loads(run_quorumfs("bench", "merge", *tmp_path.glob("report*"), "--json",
                                     "--phase", "first:0:1", "--phase", "second:1:2").stdout)
    assert merged["start_time"] == pytest.approx(start_time, abs=0.4)
    assert sum(get_operation(merged, phase, "write")["latency"]["count"]
               for phase in ("first", "second")) == sum(
        get_operation(report, "night", "write")["latency"]["count"] for report in reports)

    verify_command = ["bench", "verify", *tmp_path.glob("manifest*")]
    assert shared_cluster.get_report(*verify_command)["verification"]["bytes"] > 0
    log_path = max((shared_cluster.mounts[0] / tmp_path.name).glob("*/*.log"),
                   key=lambda path: path.stat().st_size)
    with open(log_path, "r+b") as log:
        log.seek(50)
        log.write(b"damaged!")
    result = shared_cluster.run_command(*verify_command, check=False)
    assert result.returncode == 1 and log_path.name in result.stderr


@pytest.mark.parametrize("arguments, phase, operation", [
    (["append", "--duration", 1, "--writers", 4, "--size", "1KiB"], "append", "write"),
    (["append", "--duration", 1, "--writers", 4, "--shared-file"], "append", "write"),
    (["append", "--duration", 1, "--writers", 4, "--create"], "append", "whole_file"),
    (["read", "--files", 8, "--size", "1MB", "--block", "100KB", "--duration", 1], "hot", "read"),
    (["namespace", "--files", 100, "--rename-across"], "rename", "rename"),
    (["shared-read", "--files", 3, "--size", "1MB", "--block", "100KB"], "read", "read_all"),
    (["lookups", "--files", 20, "--open-files", 5, "--duration", 1], "lookups", "stat"),
    (["soak", "--duration", 3, "--retention", 0.5, "--crash-interval", 0.5], "night", "delete"),
])
def test_scenario_verifies_its_files(shared_cluster, arguments, phase, operation):
    report = shared_cluster.get_report("bench", *arguments, *SHORT_RUN)
    assert get_operation(report, phase, operation)["latency"]["count"] > 0
    assert report["verification"]["file_count"] > 0


@pytest.mark.parametrize("arguments, damage_file, expected_text", [
    (["shared-read"], lambda path: path.write_bytes(bytes(4096)), "differs from acknowledged"),
    (["shared-read"], lambda path: path.unlink(), "No such file"),
    (["lookups", "--duration", 1], lambda path: path.write_bytes(b"1"), "4096 bytes, actual 1"),
])
def test_later_run_checks_the_shared_files(tmp_path, arguments, damage_file, expected_text):
    command = ["bench", *arguments, "--mount", tmp_path, "--root", "assets", "--files", 1,
               "--size", 4096, *SHORT_RUN]
    run_quorumfs(*command, "--keep")
    run_quorumfs(*command, "--no-create")
    (path,) = tmp_path.glob("assets/*/*.data")
    damage_file(path)
    result = run_quorumfs(*command, "--no-create", check=False)
    assert result.returncode != 0 and expected_text in result.stderr


def test_pause_limits_the_reads_of_the_hot_file(shared_cluster):
    report = shared_cluster.get_report(
        "bench", "read", "--files", 1, "--readers", 2, "--duration", 1, "--pause-ms", 100,
        *SHORT_RUN)
    # A pause is at least half of its mean.
    max_read_count = 2 * (report["summary"]["hot"]["duration_seconds"] / 0.05 + 2)
    assert 0 < get_operation(report, "hot", "read")["latency"]["count"] <= max_read_count


def test_cleanup_floods_metadata_only_with_the_defence_off(start_cluster):
    cluster = start_cluster(mount_count=0)

    def count_refused_requests(*arguments):
        report = cluster.get_report(
            "bench", "cleanup", "--files", 100, "--writers", 10, "--writer-clients", 2,
            "--rate", 50, "--duration", 2, "--write-interval", 0.5, "--retry-interval", 0.01,
            "--set", "experiment.metadata_hedging=false", *SHORT_RUN, *arguments)
        assert report["counters"]["dead_handles"] == 10
        # A late answer makes the client send a copy of the write that is in flight.
        copy_count = report["counters"].get("group_call_retries_total", 0)
        return report["cluster_samples"][-1]["values"]["metadata_file_gone_total"] - copy_count

    assert count_refused_requests() <= 10
    assert count_refused_requests("--set", "experiment.remember_file_gone=false") > 30


def test_stragglers_delay_writes_that_wait_for_all_shards(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    report = cluster.get_report(
        "bench", "stragglers", "--rate", 50, "--duration", 2, "--rounds", 1, "--defences", "none",
        "--slow-kind", "network", "--slow-min-ms", 200, "--slow-max-ms", 200, *SHORT_RUN)
    assert get_operation(report, "slow", "write")["latency"]["p50_us"] >= 200_000
    assert "unconfirmed_fault_requests" not in report["counters"]


def test_interrupted_run_still_verifies_and_reports(tmp_path):
    command = [BINARY, "bench", "night", "--mount", tmp_path, "--duration", "1000", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        next(line for line in process.stderr if b"p99" in line)
        process.send_signal(signal.SIGINT)
        report = json.loads(process.stdout.read())
    assert process.returncode == 1
    assert report["verification"]["bytes"] > 0


@pytest.mark.parametrize("arguments, expected_text", [
    (["--rate", 0], "--rate"),
    (["--rate-step", -1, 5], "--rate-step"),
    (["--rate-step", 1, 5, "--rate-step", 2, 0], "--rate-step"),
    (["--wait-for-start"], "Unix time"),
    (["--set", "client.no_such_key=1"], "no_such_key"),
    (["--start-at", 1000], "start time"),
    (["--manifest", "/nonexistent/manifest"], "/nonexistent/manifest"),
])
def test_bad_option_is_named(shared_cluster, arguments, expected_text):
    result = shared_cluster.run_command(
        "bench", "night", *arguments, *SHORT_RUN, check=False, input="")
    assert result.returncode != 0 and expected_text in result.stderr
