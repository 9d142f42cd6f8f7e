"""The host list, and the load that follows from its number of storage hosts."""

import math
import re
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

DEFAULT_PORT = 7400
# Backfill needs a spare node of each role after the first losses.
MIN_HOST_COUNTS = {"storage": 15, "metadata": 10, "generator": 1, "coordinator": 1}
NODE_ROLES = ("storage", "metadata")
DESIGN_STORAGE_COUNT, DESIGN_DELETE_COUNT, DESIGN_WRITER_COUNT = 600, 50_000, 2_000
STORED_BYTES_PER_WRITE = 13_100 * 1.4
TARGET_PEAK_PERCENT = 200
SILENT_PHASE_NAME = f"{TARGET_PEAK_PERCENT}% silent"
LOAD_STEPS = ("night", "reads", "ramp")
INTERFACES = ("mounts", "library")
NIGHT_ROOT, ASSET_ROOT = "/night", "/assets"
TEXTURE_BYTES = 16 << 20


class FleetError(Exception):
    """An error that ends a step."""


class Host(NamedTuple):
    name: str
    role: str
    address: str
    port: int
    rack: str = ""

    def get_listen_address(self) -> str:
        """Debian resolves a machine's own name to a loopback address, so a name gives 0.0.0.0."""
        return self.address if self.address.replace(".", "").isdigit() else "0.0.0.0"


class Phase(NamedTuple):
    name: str
    begin_second: int
    end_second: int
    # Offered writes per second, of all generators.
    rate: float

    def get_duration(self) -> int:
        return self.end_second - self.begin_second


def parse_host(line: str) -> Host:
    endpoint, *fields = line.split()
    address, _, port = endpoint.partition(":")
    values = {key: value for key, _, value in (field.partition("=") for field in fields)}
    host = Host(values.pop("name", address), values.pop("roles", ""), address,
                int(port or DEFAULT_PORT), values.pop("rack", ""))
    # The name becomes that of a directory, which a setup deletes.
    is_valid_name = re.fullmatch(r"\w[\w.-]*", host.name)
    if values or host.role not in MIN_HOST_COUNTS or not is_valid_name or not 0 < host.port < 65535:
        raise ValueError
    return host


def read_hosts(path: Path) -> tuple[Host, ...]:
    hosts: dict[str, Host] = {}
    for line_number, line in enumerate(path.read_text().splitlines(), 1):
        if not (text := line.partition("#")[0].strip()):
            continue
        try:
            host = parse_host(text)
        except ValueError:
            raise FleetError(f"{path}:{line_number}: expected HOST[:PORT] [name=NAME] [rack=RACK] "
                             f"roles={'|'.join(MIN_HOST_COUNTS)}, actual {text!r}") from None
        if hosts.setdefault(host.name, host) is not host:
            raise FleetError(f"{path}:{line_number}: an earlier line has the name {host.name}")
    roles = [host.role for host in hosts.values()]
    for role, min_count in MIN_HOST_COUNTS.items():
        if roles.count(role) < min_count:
            raise FleetError(f"{path}: expected at least {min_count} hosts with roles={role}, "
                             f"actual {roles.count(role)}")
    if roles.count("coordinator") > 1:
        raise FleetError(f"{path}: expected one coordinator, actual {roles.count('coordinator')}")
    return tuple(hosts.values())


def get_share(total: int, name: str, names: list[str]) -> int:
    """Return the part of `total` that `name` gets, if all `names` share it evenly."""
    return len(range(names.index(name), total, len(names)))


@dataclass(frozen=True)
class Plan:
    """The parameters that must be equal on all hosts."""

    hosts: tuple[Host, ...]
    rate_per_node: int
    clients_per_node: int
    peak_percent: int
    phase_seconds: int
    partition_count: int | None
    settings: tuple[str, ...]
    # A divisor of 100, so that the ramp has a step at TARGET_PEAK_PERCENT.
    step_percent: int = 20
    # What all clients use: one of INTERFACES.
    interface: str = "mounts"

    def get_hosts(self, *roles: str) -> list[Host]:
        return [host for host in self.hosts if host.role in roles]

    def get_names(self, *roles: str) -> list[str]:
        return [host.name for host in self.get_hosts(*roles)]

    def get_storage_count(self) -> int:
        return len(self.get_hosts("storage"))

    def get_client_count(self) -> int:
        return self.clients_per_node * self.get_storage_count()

    def get_partition_count(self) -> int:
        return self.partition_count or math.ceil(self.get_storage_count() / 8)

    def get_directory_count(self) -> int:
        return math.ceil(2.5 * self.get_storage_count())

    def get_delete_count(self) -> int:
        return DESIGN_DELETE_COUNT * self.get_storage_count() // DESIGN_STORAGE_COUNT

    def get_writer_count(self) -> int:
        return DESIGN_WRITER_COUNT * self.get_storage_count() // DESIGN_STORAGE_COUNT

    def get_silent_names(self) -> list[str]:
        """Return the nodes that the ramp pauses: one metadata node, and one storage node's rack."""
        *_, last_host = storage_hosts = self.get_hosts("storage")
        return [self.get_names("metadata")[-1],
                *(host.name for host in storage_hosts
                  if host is last_host or (host.rack and host.rack == last_host.rack))]

    def get_start_delay(self) -> int:
        """Return the seconds that all hosts get to receive the start time of a load."""
        return 2 + len(self.hosts) // 100

    def get_rate(self, percent: int = 100) -> float:
        return self.rate_per_node * self.get_storage_count() * percent / 100

    def get_phases(self, step: str) -> list[Phase]:
        # Each entry is a name, a duration in units of `phase_seconds`, and a rate in percent.
        entries: list[tuple[str, float, int]]
        if step == "floor":
            entries = [("start", 0.15, 100), ("floor", 0.7, 100)]
        elif step == "night":
            entries = [("start", 0.5, 100), ("healthy", 1, 100), ("slow", 1, 100),
                       ("cleanup", 0.75, 100), ("losses", 1.25, 100)]
        elif step == "reads":
            entries = [("start", 0.5, 100), ("merging", 1, 100), ("lookups", 1, 100),
                       ("texture", 1.25, 100)]
        else:
            entries = [("start", 0.5, 100)]
            for percent in range(100, self.peak_percent + 1, self.step_percent):
                if percent == TARGET_PEAK_PERCENT:
                    entries += [(f"{percent}%", 1, percent), (SILENT_PHASE_NAME, 0.5, percent)]
                else:
                    entries.append((f"{percent}%", 0.4, percent))
            entries += [("recovery", 0.5, 100), ("recovered", 0.5, 100)]
        phases: list[Phase] = []
        for name, relative_duration, percent in entries:
            begin_second = phases[-1].end_second if phases else 0
            end_second = begin_second + math.ceil(relative_duration * self.phase_seconds)
            phases.append(Phase(name, begin_second, end_second, self.get_rate(percent)))
        return phases

    def get_phase(self, step: str, name: str) -> Phase:
        return next(phase for phase in self.get_phases(step) if phase.name == name)

    def get_bytes_per_node(self, step: str) -> float:
        write_count = sum(phase.rate * phase.get_duration() for phase in self.get_phases(step))
        return write_count * STORED_BYTES_PER_WRITE / self.get_storage_count()

    def format_description(self) -> str:
        host_counts = ", ".join(f"{len(self.get_hosts(role))} {role}" for role in MIN_HOST_COUNTS)
        return (f"Hosts: {host_counts}. {self.get_partition_count()} partitions. "
                f"Settings: {', '.join(self.settings) or 'default'}.\n"
                f"{self.get_client_count():,} "
                f"{'mounts' if self.interface == 'mounts' else 'library clients'}, "
                f"{self.get_rate():,.0f} writes/s, "
                f"{self.get_directory_count():,} directories, {self.get_delete_count():,} deletes "
                f"under {self.get_writer_count():,} writers.")
