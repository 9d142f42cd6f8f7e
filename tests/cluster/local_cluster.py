"""Controls a cluster of real processes through the quorumfs command."""

import json
import os
import select
import signal
import subprocess
import time
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(
    os.environ.get("QUORUMFS_BUILD_DIRECTORY", REPOSITORY_DIRECTORY / "build/release")
)
BINARY = BUILD_DIRECTORY / "quorumfs"


def run_quorumfs(*arguments, check=True, timeout=300, **options):
    """Run the binary and return the CompletedProcess, with its output as text."""
    result = subprocess.run(
        [BINARY, *map(str, arguments)], capture_output=True, text=True,
        errors="backslashreplace", timeout=timeout, **options,
    )
    assert not check or result.returncode == 0, (
        f"quorumfs {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}"
    )
    return result


def wait_until(predicate, timeout=60, description=None):
    """Return the first truthy value of predicate(), or fail after timeout seconds."""
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        assert time.monotonic() < deadline, f"timed out waiting for {description or predicate}"
        time.sleep(0.1)
    return value


def kill_process(pid, signal_number=signal.SIGKILL):
    """Send signal_number and wait until the process has exited."""
    descriptor = os.pidfd_open(pid)
    try:
        signal.pidfd_send_signal(descriptor, signal_number)
        assert select.select([descriptor], [], [], 60)[0], f"process {pid} did not exit"
    finally:
        os.close(descriptor)


def detach_unless_root(mount_point):
    """Only root can mount over a dead mount."""
    if os.geteuid() != 0:
        subprocess.run(["fusermount3", "-uz", mount_point], check=True, timeout=60)


def has_active_thread(pid):
    try:
        return any(path.read_text().rpartition(") ")[2].startswith(("R", "S"))
                   for path in Path(f"/proc/{pid}/task").glob("*/stat"))
    except (FileNotFoundError, ProcessLookupError):
        return True


class LocalCluster:
    def __init__(self, directory, node_count=18, mount_count=1, settings=None, arguments=()):
        """settings maps "section.key" to a value; arguments are added to `cluster up`."""
        self.directory = Path(directory)
        self.node_count = node_count
        self.config_path = self.directory / "cluster.toml"
        self.mounts = [self.directory / f"mnt{index}" for index in range(mount_count)]
        self.up_arguments = ["--nodes", node_count, "--mounts", mount_count, *arguments]
        for key, value in (settings or {}).items():
            self.up_arguments += ["--set", f"{key}={json.dumps(value)}"]

    def start(self):
        """Start whatever is not running."""
        run_quorumfs("cluster", "up", self.directory, *self.up_arguments)

    def stop(self):
        run_quorumfs("cluster", "down", self.directory)

    def run_command(self, *arguments, **options):
        environment = os.environ | {"QUORUMFS_CONFIG": str(self.config_path)}
        return run_quorumfs(*arguments, env=environment, **options)

    def get_report(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def get_leader_indexes(self):
        """Return the leaders of the partitions and the controller, without duplicates."""

        def find_leaders():
            status = self.get_report("status", check=False)
            names = [group["leader"] for group in [*status["partitions"], status["controller"]]]
            return all(names) and [int(name.removeprefix("node.")) for name in dict.fromkeys(names)]

        return wait_until(find_leaders)

    def get_pid(self, index, role="node"):
        return int((self.directory / "run" / f"{role}.{index}.pid").read_text())

    def signal_nodes(self, indexes, signal_number):
        for index in indexes:
            os.kill(self.get_pid(index), signal_number)

    def pause_nodes(self, indexes):
        """Send SIGSTOP, and wait up to 3 s for it, which a thread on a hung disk can exceed."""
        indexes = list(indexes)
        self.signal_nodes(indexes, signal.SIGSTOP)
        deadline = time.monotonic() + 3
        for index in indexes:
            while has_active_thread(self.get_pid(index)) and time.monotonic() < deadline:
                time.sleep(0.001)

    def resume_nodes(self, indexes):
        self.signal_nodes(indexes, signal.SIGCONT)

    def kill_nodes(self, indexes):
        """Stop all of the nodes at once, then wait until they have exited."""
        self.pause_nodes(indexes)
        for index in indexes:
            kill_process(self.get_pid(index))

    def kill_mount(self, index):
        kill_process(self.get_pid(index, role="client"))
        detach_unless_root(self.mounts[index])

    def read_log(self, index, role="node"):
        return (self.directory / "log" / f"{role}.{index}.log").read_text(errors="replace")
