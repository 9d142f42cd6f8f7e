"""The files and quorumfs processes of this host."""

import contextlib
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from fleet.plan import NODE_ROLES, FleetError, Host, Phase, Plan
from fleet.results import Report
from fleet.sampler import Sampler

# The time that a bench process gets to write its report after SIGTERM.
TERMINATION_TIMEOUT_SECONDS = 25


def get_last_line(text: str) -> str:
    return text.strip().rpartition("\n")[2]


@dataclass(frozen=True)
class LocalHost:
    plan: Plan
    host: Host
    binary: Path
    # The quorumfs program that generates the load and merges its reports.
    load_binary: Path
    floor_binary: Path
    key_path: Path
    # Belongs to the procedure alone: a setup deletes it.
    directory: Path
    thread_count: int
    # Seconds for all hosts to start a step.
    arrival_timeout: int
    # Seconds for the backfill, and for the read-back.
    timeout: int
    sampler: Sampler = field(default_factory=Sampler)

    def get_config_arguments(self) -> list[object]:
        paths = {"coordinator": "admin.toml", "generator": "client/client.toml"}
        path = paths.get(self.host.role, f"nodes/{self.host.name}/node.toml")
        return ["--config", self.directory / "site" / path]

    def get_log_path(self) -> Path:
        return self.directory / "log"

    def read_log(self) -> str:
        return self.get_log_path().read_text(errors="replace")

    def run_quorumfs(self, *arguments: object, timeout: float = 120, check: bool = True) -> str:
        binary = self.load_binary if arguments[0] == "bench" else self.binary
        try:
            process = subprocess.run([str(binary), *map(str, arguments)], timeout=timeout,
                                     capture_output=True, text=True, errors="replace")
        except subprocess.TimeoutExpired:
            raise FleetError(f"quorumfs {arguments[0]} did not exit within {timeout} s") from None
        if process.returncode and (check or not process.stdout):
            raise FleetError(f"quorumfs {arguments[0]} {arguments[1]} exited with status "
                             f"{process.returncode}: {get_last_line(process.stderr)}")
        return process.stdout

    def reset_directory(self) -> None:
        """Stop the node, delete all data and write the configuration."""
        key = self.key_path.read_bytes()
        self.stop_node()
        for mount_point in filter(os.path.ismount, self.directory.glob("mnt*")):
            raise FleetError(f"{mount_point} is still mounted; unmount it")
        if self.directory.exists():
            shutil.rmtree(self.directory)
        (self.directory / "site").mkdir(parents=True)
        self.get_log_path().touch()
        (self.directory / "site/node.key").touch(0o600)
        (self.directory / "site/node.key").write_bytes(key)
        self.write_configuration()

    def prepare_floor(self) -> None:
        if self.find_node_pid():
            raise FleetError("the floor needs the ports of the node, which is running; run the "
                             "step stop first")
        self.directory.mkdir(parents=True, exist_ok=True)
        self.get_log_path().touch()

    def write_configuration(self) -> None:
        hosts_path = self.directory / "nodes.txt"
        hosts_path.write_text("".join(
            f"{host.address}:{host.port} name={host.name} roles={host.role}"
            + (f" rack={host.rack}\n" if host.rack else "\n")
            for host in self.plan.get_hosts(*NODE_ROLES)))
        settings = ("allow_fault_injection=true", *self.plan.settings)
        self.run_quorumfs("cluster", "init", hosts_path, self.directory / "site", "--metrics",
                          "--directory", self.directory / "node",
                          *(f"--set={setting}" for setting in settings))

    def merge_reports(self, report_texts: list[str], phases: list[Phase]) -> Report:
        """Return one report with a summary of each of the `phases`."""
        with tempfile.TemporaryDirectory(dir=self.directory) as directory:
            for index, report_text in enumerate(report_texts):
                Path(directory, str(index)).write_text(report_text)
            # The exit status is 1 after a verification failure.
            return dict(json.loads(self.run_quorumfs(
                "bench", "merge", "--json", *Path(directory).iterdir(),
                *(f"--phase={phase.name}:{phase.begin_second}:{phase.end_second}"
                  for phase in phases), check=False)))

    def start_node(self) -> None:
        """Start a node that outlives this process."""
        with self.get_log_path().open("a") as log:
            process = subprocess.Popen(
                [str(self.binary), "node", *map(str, self.get_config_arguments())],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        (self.directory / "node.pid").write_text(str(process.pid))

    @contextlib.contextmanager
    def mount_file_system(self, index: int) -> Iterator[Path]:
        mount_point = self.directory / f"mnt{index}"
        mount_point.mkdir(exist_ok=True)
        pid_path = self.directory / f"mount{index}.pid"
        # The bound socket keeps other hosts of this machine from getting the same port.
        with socket.socket() as reservation:
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            address, port = reservation.getsockname()
            self.run_quorumfs("mount", mount_point, *self.get_config_arguments(),
                              "--log-file", self.get_log_path(), "--pid-file", pid_path,
                              "--metrics-address", f"{address}:{port}")
        try:
            self.sampler.add_process(int(pid_path.read_text()), "product", (address, port))
            yield mount_point
        finally:
            subprocess.run(["fusermount3", "-u", "-z", mount_point], check=False)

    def find_node_pid(self) -> int | None:
        try:
            pid = int((self.directory / "node.pid").read_text())
            arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        except (OSError, ValueError):
            return None
        return pid if str(self.get_config_arguments()[1]) in arguments else None

    def sample_node(self) -> None:
        """Add the node to the samples, if it runs."""
        if pid := self.find_node_pid():
            self.sampler.add_process(pid, "product", (self.host.address, self.host.port + 1))

    def signal_node(self, signal_number: int) -> None:
        if pid := self.find_node_pid():
            os.kill(pid, signal_number)

    def stop_node(self) -> None:
        if pid := self.find_node_pid():
            descriptor = os.pidfd_open(pid)
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
            select.select([descriptor], [], [])
            os.close(descriptor)


class ChildProcess:
    """A process that prints "ready" after its setup. close() kills it."""

    def __init__(self, local_host: LocalHost, name: str, group: str, *command: object) -> None:
        """`group` is that of Sampler.add_process()."""
        self._name = name
        self._local_host = local_host
        # A mount searches its caller's session, which on a render machine holds only that job.
        with local_host.get_log_path().open("a") as log:
            self._process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log,
                bufsize=0, start_new_session=True, env=os.environ | {"SPDLOG_LEVEL": "warn"})
        local_host.sampler.add_process(self._process.pid, group)

    def wait_until_ready(self, timeout: float) -> None:
        assert self._process.stdout
        if not select.select([self._process.stdout], [], [], timeout)[0]:
            raise self.make_error(f"was not ready after {timeout} s")
        if self._process.stdout.readline() != b"ready\n":
            raise self.make_error("exited during its setup")

    def set_start_time(self, start_time: float) -> None:
        assert self._process.stdin
        self._process.stdin.write(f"{start_time}\n".encode())

    def wait_for_output(self, timeout: float) -> str:
        """Return the remaining output. After `timeout` the process is terminated."""
        for wait_seconds in (timeout, TERMINATION_TIMEOUT_SECONDS):
            try:
                return self._process.communicate(timeout=wait_seconds)[0].decode(errors="replace")
            except subprocess.TimeoutExpired:
                self._process.terminate()
        return ""

    def close(self) -> None:
        self._process.kill()
        self._process.wait()

    def make_error(self, description: str) -> FleetError:
        last_line = get_last_line(self._local_host.read_log())
        return FleetError(f"{self._name} {description}: {last_line}")


class BenchProcess(ChildProcess):
    """One `quorumfs bench` process. It uses the library unless `mount_points` has any."""

    def __init__(self, local_host: LocalHost, name: str, *arguments: object,
                 mount_points: Sequence[Path] = ()) -> None:
        self._report_path = local_host.directory / f"{name}.json"
        self._report_path.unlink(missing_ok=True)
        super().__init__(
            local_host, f"bench {name}", "load" if mount_points else "product",
            local_host.load_binary, "bench", *arguments,
            *([f"--mount={path}" for path in mount_points] or local_host.get_config_arguments()),
            "--no-metrics", "--quiet", "--report", self._report_path)

    def wait_for_report(self, timeout: float) -> str:
        """Return the JSON report. After `timeout` the process is terminated, and it is partial."""
        self.wait_for_output(timeout)
        if not self._report_path.exists():
            raise self.make_error(f"wrote no report; its status is {self._process.returncode}")
        return self._report_path.read_text()
