"""The steps of docs/fleet-procedure.md, with every host on one loopback address."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
from xml.etree import ElementTree

import pytest

from fleet.plan import Phase
from fleet.results import load_result
from local_cluster import BINARY, REPOSITORY_DIRECTORY, kill_process, run_quorumfs

HOST_COUNTS = {"storage": 16, "metadata": 10, "generator": 3, "coordinator": 1}
COORDINATOR = "coordinator0"


class Fleet:
    def __init__(self, directory):
        self.directory = directory
        self.processes = {}
        address = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
        roles = {f"{role}{index}": role for role in HOST_COUNTS
                 for index in range(HOST_COUNTS[role])}
        self.names = list(roles)
        (directory / "hosts.txt").write_text("".join(
            f"{address}:{21000 + 2 * index} name={name} roles={roles[name]}\n"
            for index, name in enumerate(roles)))

    def write_report(self):
        subprocess.run([sys.executable, REPOSITORY_DIRECTORY / "tools/report_fleet.py",
                        self.directory / "fleet-results"], check=True)

    def start_tool(self, *arguments):
        command = [sys.executable, REPOSITORY_DIRECTORY / "tools/run_fleet.py", "--binary", BINARY,
                   "--floor-binary", BINARY.with_name("night_floor"),
                   "--data", ".", "--rate-per-node", 10, "--clients-per-node", 1, "--threads", 1,
                   "--phase-seconds", 2, "--set", "storage.journal_bytes=4194304",
                   "--set", "replication.journal_bytes=4194304", *arguments]
        return subprocess.Popen(list(map(str, command)), cwd=self.directory, text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def start_steps(self, *arguments):
        self.processes = {name: self.start_tool(*arguments, "--name", name) for name in self.names}

    def wait_for_line(self, prefix):
        """Return the words after `prefix` in the coordinator's next line that starts with it."""
        for line in self.processes[COORDINATOR].stdout:
            print(line, end="")
            if line.startswith(prefix):
                return line.removeprefix(prefix).split()
        pytest.fail(f"the coordinator did not print {prefix!r}")

    def wait_for_steps(self, expected_status=0):
        outputs = {name: process.stdout.read() for name, process in self.processes.items()}
        print(*outputs.values(), sep="")
        assert self.processes[COORDINATOR].wait() == expected_status
        if expected_status == 0:
            assert {process.wait() for process in self.processes.values()} == {0}
        return outputs[COORDINATOR]

    def run_steps(self, *arguments, expected_status=0):
        self.start_steps(*arguments)
        return self.wait_for_steps(expected_status)

    def get_host_directory(self, name):
        return self.directory / "quorumfs-fleet" / name

    def kill_node(self, name):
        kill_process(int((self.get_host_directory(name) / "node.pid").read_text()))

    def stop_processes(self):
        for process in self.processes.values():
            process.terminate()
            process.wait()
        paths = self.directory.glob("quorumfs-fleet/*/node.pid")
        processes = [self.start_tool("stop", "--name", path.parent.name) for path in paths]
        assert not any([process.wait() for process in processes])


@pytest.fixture
def fleet(tmp_path):
    fleet = Fleet(tmp_path)
    yield fleet
    fleet.stop_processes()
    shutil.rmtree(tmp_path)


def get_row(text, first_cell):
    line = next(line for line in text.splitlines() if line.startswith(f"| {first_cell}"))
    return line.strip("| ").split(" | ")


def test_procedure_reads_everything_back_after_losses_and_detects_a_lost_file(fleet):
    assert "1,333 deletes under 53 writers" in fleet.start_tool("prepare").communicate()[0]
    fleet.start_steps("floor", "setup", "night")
    leader, storage_node = fleet.wait_for_line("Cut the power now:")
    # The storage host becomes silent without closing its connection to the coordinator.
    with fleet.processes.pop(storage_node) as silent_process:
        try:
            os.kill(silent_process.pid, signal.SIGSTOP)
            fleet.kill_node(leader)
            fleet.kill_node(storage_node)
            assert fleet.wait_for_line("- 1,333 deletes")[3] == "53"
            assert fleet.wait_for_line("- Nodes that are down:") == [f"{storage_node},", leader]
            final_losses = fleet.wait_for_line("After the backfill, cut the power of:")
        finally:
            silent_process.kill()
    fleet.wait_for_steps()

    # The other generators take the share of one that is absent.
    fleet.names.remove("generator0")
    output = fleet.run_steps("ramp", "backfill", "--arrival-timeout", 10)
    assert "16 clients on 2 generators" in output and "did not run the step: generator0" in output
    assert len(final_losses) == 4
    for name in final_losses:
        fleet.kill_node(name)
    _, _, verdict = get_row(fleet.run_steps("verify", "--arrival-timeout", 10), "Nothing lost")
    assert verdict == "**incomplete**: generator0 read nothing back"

    fleet.names.append("generator0")
    output = fleet.run_steps("verify")
    assert float(get_row(output, "Median generator's p99 with slow nodes")[1].split()[0]) > 0
    assert "/s of 160/s" in get_row(output, "The night's rate is sustained again")[1]
    _, measurement, verdict = get_row(output, "Nothing lost")
    assert verdict == "met" and "6 nodes down" in measurement
    fleet.write_report()
    plot = ElementTree.parse(fleet.directory / "fleet-results/night-2.svg").getroot()
    assert {"start", "healthy", "slow", "cleanup", "losses"} <= set(plot.itertext())

    manifest_path = next(fleet.get_host_directory("generator0").glob("night-load-*.manifest"))
    lost_path = next(file["path"] for file in json.loads(manifest_path.read_text())["files"]
                     if file["existence"] == "present")
    config_path = fleet.get_host_directory(COORDINATOR) / "site/admin.toml"
    run_quorumfs("rm", lost_path, "--config", config_path)
    assert lost_path in fleet.run_steps("verify", expected_status=1)
    fleet.write_report()
    report = (fleet.directory / "fleet-results/report.md").read_text()
    assert get_row(report, "Nothing lost")[2] == "**missed**"


def test_mounts_run_the_night_and_the_reads_with_time_accounting(fleet):
    fleet.start_tool("prepare").communicate()
    output = fleet.run_steps("setup", "night", "reads", "verify")
    assert "1,333 deletes" in output and "16 of 16 clients read the texture" in output
    assert "stat calls" in output and "open calls" in output
    night = load_result(fleet.directory / "fleet-results/002-night.json.gz")
    assert night.reports["load"]["process_count"] == 16
    whole_night = Phase("", 0, night.plan.get_phases("night")[-1].end_second, 0)
    for role, key in [("storage", "product_system_seconds"), ("generator", "load_user_seconds"),
                      ("generator", "product_run_queue_seconds"),
                      ("metadata", 'rpc_requests_total{method="commit"}')]:
        assert night.compute_total_rates(role, whole_night)[key] > 0
    assert get_row(output, "Nothing lost")[1].startswith("0 verification failures")
    assert not any(map(os.path.ismount, fleet.directory.glob("quorumfs-fleet/*/mnt*")))
    process = fleet.start_tool("floor", "--name", "storage0")
    fleet.processes = {COORDINATOR: fleet.start_tool("floor", "--name", COORDINATOR)}
    assert "run the step stop first" in process.communicate()[0]


def test_setup_is_repeatable_without_a_host_and_an_oversized_load_is_refused(fleet):
    fleet.start_tool("prepare").communicate()
    fleet.names.remove("storage3")
    assert "down: storage3" in fleet.run_steps("setup", "--arrival-timeout", 10)
    fleet.names.append("storage3")
    assert "down" not in fleet.run_steps("setup")
    assert "GB free" in fleet.run_steps("night", "--phase-seconds", 10 ** 10, expected_status=1)
    assert sorted(path.name for path in (fleet.directory / "fleet-results").iterdir()) == [
        "001-setup.json.gz", "002-setup.json.gz", "003-night.json.gz"]


def test_terminated_step_is_stored_and_makes_the_read_back_incomplete(fleet):
    fleet.start_tool("prepare").communicate()
    fleet.start_steps("setup", "night", "--phase-seconds", 200)
    fleet.wait_for_line("The step night starts")
    for process in fleet.processes.values():
        process.terminate()
    assert "**Failed:** interrupted" in fleet.wait_for_steps(expected_status=1)
    _, _, verdict = get_row(fleet.run_steps("ramp", "verify"), "Nothing lost")
    assert "3 load reports of the night are missing" in verdict


def test_failed_writes_are_counted_with_their_messages(fleet):
    fleet.start_tool("prepare").communicate()
    fleet.run_steps("setup")
    for index in range(5):
        fleet.kill_node(f"storage{index}")
    output = fleet.run_steps("ramp", "verify", "--interface", "library")
    assert "warning write failed: " in output
    _, measurement, verdict = get_row(output, "Twice the night's rate")
    assert measurement.startswith("0/s of 320/s") and verdict == "**missed**"


@pytest.mark.parametrize("extra_line, arguments, expected_text", [
    ("a.invalid roles=storage,metadata", ["prepare"], "hosts.txt:31: expected HOST"),
    ("a.invalid:port roles=storage", ["prepare"], "hosts.txt:31: expected HOST"),
    ("a.invalid name=.. roles=generator", ["prepare"], "hosts.txt:31: expected HOST"),
    ("a.invalid name=storage0 roles=storage", ["prepare"], "has the name storage0"),
    ("a.invalid roles=coordinator", ["prepare"], "expected one coordinator"),
    ("", ["prepare", "--hosts", os.devnull], "at least 15 hosts with roles=storage"),
    ("", ["prepare", "--set", "client.no_such_key=1"], "no_such_key"),
    ("", ["prepare", "--peak-percent", 150], "--peak-percent"),
    ("", ["setup", "--name", "unlisted"], "--name unlisted"),
])
def test_bad_input_is_named(fleet, extra_line, arguments, expected_text):
    with (fleet.directory / "hosts.txt").open("a") as hosts:
        hosts.write(extra_line)
    process = fleet.start_tool(*arguments)
    output = process.communicate()[0]
    assert process.returncode != 0 and expected_text in output and "Traceback" not in output
