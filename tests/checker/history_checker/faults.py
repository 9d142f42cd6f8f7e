"""Fault scenarios for a cluster on one machine. Each starts and ends with a healthy cluster."""

import contextlib
import os
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from .cluster import (
    OLD_FEATURE_VERSION, RACK, RACK_NODES, Cluster, ClusterError, find_faketime_library, wait_until)
from .history import HistoryWriter
from .network import Network, get_client_group, get_node_group
from .overload import BUSY_CLIENTS, MANY_CLIENTS, OfferedLoad, Overload, has_enough_cores
from .promises import MAX_DEFINITE_NODE_COUNT, MAX_MASKED_NODE_COUNT, WRITE_QUORUM

# Time for the clients' probes to notice a recovered cluster.
RECOVERY_SECONDS = 1.5
# After packets were dropped, TCP's retransmission timer adds up to the length of the fault.
NETWORK_RECOVERY_SECONDS = 6
# The nodes keep their few cores for this long after they must have recovered from an overload.
OVERLOAD_OBSERVATION_SECONDS = 3
AUDIT_AGE_SECONDS = 60
DEPOSITION_COUNT = 5
SHARD_COUNT = 14
VOTER_COUNT = 9
MAX_PARTITION_COUNT = 16
MAX_FEATURE_VERSION = OLD_FEATURE_VERSION + 1
# An epoch closes in this time.
ABSENCE_SECONDS = 10
# More than the losses that a segment tolerates.
ABSENCE_DRAIN_COUNT = 5
MAX_FLIPPED_BITS_PER_FILE = 30
_FaultScope = contextlib.AbstractContextManager[None]


class FaultInjector:
    def __init__(
        self, cluster: Cluster, network: Network | None, writer: HistoryWriter, seed: int,
        steal_percent: int,
    ) -> None:
        self._cluster = cluster
        self._network = network
        self._writer = writer
        self._steal_percent = steal_percent
        self._random = random.Random(seed)
        self._start_time = time.monotonic()
        self._nodes = list(range(cluster.node_count))
        self._clients = list(range(len(cluster.interfaces)))

    def get_scenarios(self) -> dict[str, Callable[[], None]]:
        """Returns the scenarios that this machine supports, by name."""
        scenarios: dict[str, Callable[[], None]] = {
            "kill_2": lambda: self._kill_nodes(2),
            "kill_4": lambda: self._kill_nodes(4),
            "kill_all": lambda: self._kill_nodes(len(self._nodes)),
            "pause_2": lambda: self._pause_nodes(2),
            "pause_4": lambda: self._pause_nodes(4),
            "pause_half": lambda: self._pause_nodes(len(self._nodes) // 2),
            "pause_leaders": lambda: self._depose_leaders("pause", self._suspend_nodes),
            "fail_relays": self._fail_relays,
            "rolling_restart": self._restart_leaders_in_turn,
            "rolling_upgrade": self._upgrade_cluster,
            "slow_disk": lambda: self._slow_nodes("--disk-delay-ms"),
            "slow_network": lambda: self._slow_nodes("--network-delay-ms"),
            "wipe_2": self._wipe_nodes_at_minimum_quorum,
            "wipe_4": self._wipe_nodes_after_backfill,
            "rollback": lambda: self._roll_back_disks(contextlib.nullcontext()),
            "corrupt": self._corrupt_disks,
            "client_pause": self._pause_clients,
            "client_kill": self._kill_client,
            "mount_takeover": self._replace_mount_processes,
            "mount_takeover_2": self._replace_mounts_during_faults,
            "writers_wipe_2": self._fail_writers_and_wipe_nodes,
            "writers_rollback": lambda: self._roll_back_disks(self._fail_writers()),
            "kill_everything": self._kill_nodes_and_clients,
            "gc": self._run_reclamation,
            "backup": self._back_up_metadata,
            "drain": self._drain_node,
            "add_partitions": self._add_partitions,
            "rack_maintenance": self._maintain_rack,
        }
        if self._cluster.has_fast_directories:
            scenarios["fast_disk_loss"] = self._lose_fast_disks
        if self._cluster.disk_count > 1 or self._cluster.has_fast_directories:
            scenarios["absent_disks"] = self._start_nodes_without_disks
        if find_faketime_library():
            scenarios["clock_jump"] = self._jump_clocks
        if has_enough_cores():
            scenarios |= {
                "overload": lambda: self._overload_nodes(contextlib.nullcontext()),
                "overload_few_clients": lambda: self._overload_nodes(
                    contextlib.nullcontext(), BUSY_CLIENTS
                ),
                "overload_kill_2": lambda: self._overload_failing_nodes("kill", self._stop_nodes),
                "overload_pause_2": lambda: self._overload_failing_nodes(
                    "pause", self._suspend_nodes
                ),
            }
        if self._network:
            scenarios |= {
                "partition": lambda: self._partition_network(is_one_way=False),
                "one_way_partition": lambda: self._partition_network(is_one_way=True),
                "isolate_leaders": lambda: self._depose_leaders("partition", self._isolate_nodes),
                "stale_leaders": lambda: self._depose_leaders("partition", self._keep_old_terms),
                "client_partition": self._partition_client,
                "packet_loss": self._lose_packets,
            }
        return scenarios

    def _kill_nodes(self, count: int) -> None:
        nodes = self._choose_nodes(count)
        with self._record_fault("kill", nodes), self._stop_nodes(nodes):
            self._hold_fault()

    def _pause_nodes(self, count: int) -> None:
        nodes = self._choose_nodes(count)
        with self._record_fault("pause", nodes), self._suspend_nodes(nodes):
            self._hold_fault()

    def _depose_leaders(self, kind: str, inject_fault: Callable[[list[int]], _FaultScope]) -> None:
        """Short faults, so that former leaders answer clients just after their replacement."""
        for _ in range(DEPOSITION_COUNT):
            leaders = self._cluster.get_leaders()
            nodes = self._random.sample(leaders, min(len(leaders), MAX_DEFINITE_NODE_COUNT))
            with self._record_fault(kind, nodes), inject_fault(nodes):
                time.sleep(self._random.uniform(0.2, 0.8))

    def _fail_relays(self) -> None:
        """The heartbeat relays that clients use fail. Paused ones then send old confirmations."""
        faults: list[tuple[str, Callable[[list[int]], _FaultScope]]] = [
            ("kill", self._stop_nodes), ("pause", self._suspend_nodes),
        ]
        if self._network:
            faults.append(("partition", self._isolate_nodes))
        for kind, inject_fault in faults:
            nodes = self._cluster.list_busiest_relays()[:MAX_MASKED_NODE_COUNT]
            recovery_seconds = NETWORK_RECOVERY_SECONDS if kind == "partition" else RECOVERY_SECONDS
            with self._record_fault(kind, nodes, None, recovery_seconds), inject_fault(nodes):
                time.sleep(self._random.uniform(0.5, 1.5))

    def _restart_leaders_in_turn(self) -> None:
        for node in self._cluster.get_leaders()[:3]:
            with self._record_fault("kill", [node]):
                self._cluster.stop_node(node)
                self._cluster.start_nodes([node])

    def _upgrade_cluster(self) -> None:
        """A repetition skips the downgrade, which the finalization has made impossible."""
        nodes = self._random.sample(self._nodes, len(self._nodes))
        for index in range(0, len(nodes), MAX_MASKED_NODE_COUNT):
            self._restart_with_version(nodes[index:index + MAX_MASKED_NODE_COUNT],
                                       MAX_FEATURE_VERSION)
        self._cluster.stop_load()
        self._cluster.set_client_version(MAX_FEATURE_VERSION)
        self._restart_clients(self._clients[::2])
        if self._cluster.get_status()["cluster_version"] == OLD_FEATURE_VERSION:
            nodes = self._choose_nodes(MAX_MASKED_NODE_COUNT)
            for version in (OLD_FEATURE_VERSION, MAX_FEATURE_VERSION):
                self._restart_with_version(nodes, version)
        self._restart_clients(self._clients[1::2])
        nodes = self._choose_nodes(MAX_MASKED_NODE_COUNT)
        with self._record_fault("kill", nodes), self._stop_nodes(nodes):
            # The stopped nodes cannot list their clients.
            self._cluster.run_command("admin", "upgrade", "finalize", "--yes", "--force")

    def _replace_mounts_during_faults(self) -> None:
        for kind, fail_nodes in (("kill", self._stop_nodes), ("pause", self._suspend_nodes)):
            nodes = self._cluster.get_leaders()[:MAX_MASKED_NODE_COUNT]
            with self._record_fault(kind, nodes), fail_nodes(nodes):
                self._replace_mount_processes()

    def _replace_mount_processes(self) -> None:
        with self._record_client_fault("mount_takeover", []):
            for client in self._clients:
                if self._cluster.interfaces[client] != "library":
                    self._cluster.replace_mount_process(client)

    def _restart_with_version(self, nodes: list[int], version: int) -> None:
        with self._record_fault("kill", nodes), self._stop_nodes(nodes):
            for node in nodes:
                self._cluster.set_node_version(node, version)

    def _restart_clients(self, clients: list[int]) -> None:
        with self._stop_clients(clients):
            pass

    def _slow_nodes(self, option: str) -> None:
        nodes = self._choose_nodes(self._random.choice([1, 2, 2, 4]))
        with self._record_fault("slow", nodes):
            with self._delay_nodes(nodes, option, self._random.choice([100, 300, 700, 2000])):
                self._hold_fault()

    def _wipe_nodes_at_minimum_quorum(self) -> None:
        """Runs with 12 nodes and then with 11, and wipes 2 before anything can be backfilled."""
        nodes = self._random.sample(self._nodes, len(self._nodes) - WRITE_QUORUM + 3)
        wiped_nodes, stopped_nodes = nodes[:2], nodes[2:]
        self._wait_for_backfill()
        with self._record_fault("wipe", nodes):
            self._cluster.kill_nodes(stopped_nodes[1:])
            time.sleep(3)
            self._cluster.kill_nodes(stopped_nodes[:1])
            with self._record_outage(stopped_nodes):
                time.sleep(3)
            self._cluster.kill_nodes(wiped_nodes)
            self._cluster.start_nodes(stopped_nodes)
            self._cluster.run_audit(AUDIT_AGE_SECONDS)
            self._replace_nodes(wiped_nodes)

    def _wipe_nodes_after_backfill(self) -> None:
        """Only writes before `backfill wait` must survive, so the clients are paused first."""
        self._pause_nodes(2)
        nodes = self._choose_nodes(4)
        with self._record_fault("wipe", nodes):
            self._cluster.stop_load()
            with self._suspend_clients(self._clients):
                self._wait_for_backfill()
                self._cluster.kill_nodes(nodes)
            if len(self._nodes) - len(nodes) >= WRITE_QUORUM:
                self._hold_fault()
            self._cluster.run_audit(AUDIT_AGE_SECONDS)
            self._replace_nodes(nodes)

    def _roll_back_disks(self, client_fault: _FaultScope) -> None:
        """`client_fault` lasts from just before the rollback until the end of the audit."""
        nodes = self._choose_nodes(2)
        directories = [self._cluster.get_node_directory(node) for node in nodes]
        with self._record_fault("rollback", nodes):
            self._cluster.kill_nodes(nodes)
            for directory in directories:
                shutil.copytree(directory, f"{directory}.old")
            self._cluster.start_nodes(nodes)
            self._cluster.wait_until_healthy()
            self._hold_fault()
            with client_fault:
                self._cluster.kill_nodes(nodes)
                for directory in directories:
                    shutil.rmtree(directory)
                    shutil.move(f"{directory}.old", directory)
                self._cluster.start_nodes(nodes)
                self._cluster.run_audit(AUDIT_AGE_SECONDS)
            self._wait_for_backfill()

    def _lose_fast_disks(self) -> None:
        """One node gets an empty fast directory, and another an old copy of its own."""
        nodes = self._choose_nodes(2)
        wiped_path, old_path = map(self._cluster.get_fast_directory, nodes)
        with self._record_fault("rollback", nodes):
            with self._stop_nodes(nodes):
                shutil.copytree(old_path, f"{old_path}.old")
            self._cluster.wait_until_healthy()
            self._hold_fault()
            with self._stop_nodes(nodes):
                for path in (wiped_path, old_path):
                    shutil.rmtree(path)
                wiped_path.mkdir()
                shutil.move(f"{old_path}.old", old_path)
            self._cluster.run_audit(AUDIT_AGE_SECONDS)
            self._wait_for_backfill()

    def _fail_writers_and_wipe_nodes(self) -> None:
        nodes = self._choose_nodes(2)
        self._wait_for_backfill()
        self._hold_fault()
        with self._record_fault("wipe", nodes):
            with self._fail_writers():
                self._cluster.kill_nodes(nodes)
                self._cluster.run_audit(AUDIT_AGE_SECONDS)
            self._replace_nodes(nodes)

    def _kill_nodes_and_clients(self) -> None:
        self._cluster.stop_load()
        with self._record_fault("kill", self._nodes):
            with self._stop_clients(self._clients), self._stop_nodes(self._nodes):
                pass
            self._cluster.run_audit(AUDIT_AGE_SECONDS)

    def _start_nodes_without_disks(self) -> None:
        """After a power loss, half of the nodes start with one disk. Later, nodes are drained."""
        nodes = self._random.sample(self._nodes, len(self._nodes) // 2)
        paths = [path for node in nodes for path in self._cluster.get_disk_directories(node)[1:]]
        self._cluster.stop_load()
        with self._retain_deleted_file():
            with self._record_fault("kill", self._nodes):
                with self._stop_clients(self._clients), self._stop_nodes(self._nodes):
                    for path in paths:
                        path.rename(f"{path}.absent")
                self._cluster.wait_until_healthy()
                time.sleep(ABSENCE_SECONDS)
                with self._stop_nodes(nodes):
                    for path in paths:
                        os.rename(f"{path}.absent", path)
            for _ in range(ABSENCE_DRAIN_COUNT):
                self._drain_node()
            self._verify_reported_redundancy()

    def _verify_reported_redundancy(self) -> None:
        """Data for which `status` reports all shards must be readable without four nodes."""
        nodes = self._choose_nodes(4)
        with self._record_fault("kill", nodes), contextlib.ExitStack() as stack:
            with self._suspend_clients(self._clients):
                wait_until(self._is_full_redundancy_reported, "a report of all shards", 600)
                stack.enter_context(self._stop_nodes(nodes))
            self._cluster.run_audit(time.monotonic() - self._start_time)

    def _is_full_redundancy_reported(self) -> bool:
        status = self._cluster.get_status()
        return bool(
            status and status["backfill"]["lowest_shard_count"] == SHARD_COUNT
            and status["backfill"]["unchecked_segment_count"] == 0
            and all(group["healthy_voter_count"] == VOTER_COUNT and not group["is_changing_members"]
                    for group in [*status["partitions"], status["controller"]])
        )

    @contextlib.contextmanager
    def _retain_deleted_file(self) -> Iterator[None]:
        """Checks at the end that a file which only a backup has can be restored."""
        name = f"sample.{time.monotonic_ns()}"
        local_path, backup_path = self._cluster.directory / name, self._cluster.directory / "backup"
        contents = self._random.randbytes(1 << 20)
        local_path.write_bytes(contents)
        with self._record_fault("backup", [], recovery_seconds=0):
            self._cluster.run_command("put", local_path, f"/{name}")
            self._cluster.run_command("admin", "backup", backup_path, "--retain-hours", 1)
            self._cluster.run_command("rm", f"/{name}")
        local_path.unlink()
        yield
        self._cluster.run_command("admin", "restore-path", backup_path, f"/{name}", f"/{name}")
        self._cluster.run_command("get", f"/{name}", local_path)
        if local_path.read_bytes() != contents:
            raise ClusterError(f"the restored file {local_path} differs from its backup")
        self._cluster.run_command("admin", "backup", "--release-all")
        local_path.unlink()
        backup_path.unlink()

    def _corrupt_disks(self) -> None:
        """Flips bits in fragments and storage journals, before and after a restart."""
        nodes = self._choose_nodes(2)
        with self._record_fault("corrupt", nodes):
            self._flip_bits(nodes)
            self._cluster.run_audit(AUDIT_AGE_SECONDS)
            self._cluster.kill_nodes(nodes)
            self._flip_bits(nodes)
            self._cluster.start_nodes(nodes)
            self._cluster.run_audit(AUDIT_AGE_SECONDS)
            # Undetected damage would add to the losses of later scenarios.
            self._cluster.kill_nodes(nodes)
            self._replace_nodes(nodes)

    def _pause_clients(self) -> None:
        """Pauses clients in the middle of reads and commits, across an epoch and a compaction."""
        clients = self._random.sample(self._clients[1:], min(2, len(self._clients) - 1))
        with contextlib.ExitStack() as stack:
            with self._delay_all_nodes():
                stack.enter_context(self._suspend_clients(clients))
            self._run_reclamation()
            self._hold_fault()

    def _kill_client(self) -> None:
        client = self._random.choice(self._clients)
        with self._record_fault("client_kill", [], [client]):
            with self._delay_all_nodes():
                self._cluster.kill_client(client)
            self._cluster.start_client(client)

    def _run_reclamation(self) -> None:
        with self._record_fault("gc", [], recovery_seconds=0):
            self._cluster.run_command("gc", "run")

    def _back_up_metadata(self) -> None:
        path = self._cluster.directory / "backup"
        with self._record_fault("backup", [], recovery_seconds=0):
            self._cluster.run_command("admin", "backup", path, "--retain-hours", 1)
            self._cluster.run_command("admin", "backup", "--release-all")
        path.unlink()

    def _drain_node(self) -> None:
        """Changes the voters of some groups, and moves fragments, while no node has failed."""
        name = f"node.{self._choose_nodes(1)[0]}"
        with self._record_fault("drain", []):
            self._cluster.run_command("admin", "drain", name)
            self._cluster.run_command("admin", "drain", name, "--cancel")

    def _add_partitions(self) -> None:
        """The first addition is recorded as no fault, so it excuses no failed write."""
        if len(self._cluster.get_status()["partitions"]) >= MAX_PARTITION_COUNT:
            return
        self._cluster.run_command("admin", "partitions", "add", 2)
        nodes = self._choose_nodes(2)
        self._cluster.run_command("admin", "partitions", "add", 2, "--no-wait")
        time.sleep(self._random.uniform(0, 0.5))
        with self._record_fault("kill", nodes), self._stop_nodes(nodes):
            self._hold_fault()
        wait_until(lambda: self._cluster.get_status().get("pending_partition_count") == 0,
                   "the added partitions")
        self._hold_fault()

    def _maintain_rack(self) -> None:
        self._cluster.run_command("backfill", "wait")
        with self._record_fault("drain", []):
            self._cluster.run_command("admin", "maintenance", "start", RACK)
        with self._record_fault("kill", RACK_NODES), self._stop_nodes(RACK_NODES):
            self._hold_fault()
        self._cluster.run_command("admin", "maintenance", "end", RACK)

    def _jump_clocks(self) -> None:
        """Moves wall clocks forward, by less than the retention of replaced files, and back."""
        names = [f"node.{node}" for node in self._choose_nodes(len(self._nodes) // 2)]
        names += [f"mount.{client}" for client in self._clients]
        with self._record_fault("clock_jump", []):
            for offsets_seconds in ([0, 3, 60, 900], [0]):
                for name in names:
                    new_path = self._cluster.get_clock_path("new")
                    new_path.write_text(f"{self._random.choice(offsets_seconds):+}")
                    new_path.replace(self._cluster.get_clock_path(name))
                self._hold_fault()

    def _overload_nodes(self, fault: _FaultScope, load: OfferedLoad = MANY_CLIENTS) -> None:
        """`fault` starts during the overload, and lasts until writes must succeed again."""
        overload = Overload(self._cluster, self._writer)
        with (
            contextlib.ExitStack() as stack, overload.confine_processes(),
            overload.steal_processor_time(self._steal_percent),
        ):
            with overload.offer_load(load):
                self._hold_fault()
                stack.enter_context(fault)
            time.sleep(OVERLOAD_OBSERVATION_SECONDS)
        overload.verify_and_remove_files()

    def _overload_failing_nodes(
        self, kind: str, inject_fault: Callable[[list[int]], _FaultScope]
    ) -> None:
        nodes = self._choose_nodes(MAX_MASKED_NODE_COUNT)

        @contextlib.contextmanager
        def fail_nodes() -> Iterator[None]:
            with self._record_fault(kind, nodes), inject_fault(nodes):
                yield

        self._overload_nodes(fail_nodes())

    def _partition_network(self, is_one_way: bool) -> None:
        nodes = self._choose_nodes(self._random.choice([1, 2, 4, len(self._nodes) // 2]))
        clients = self._random.sample(self._clients, self._random.randrange(3))
        side = [*map(get_node_group, nodes), *map(get_client_group, clients)]
        others = [get_node_group(node) for node in self._nodes if node not in nodes]
        # In half of the partitions, the remaining clients reach both sides.
        if self._random.random() < 0.5:
            others += [get_client_group(other) for other in self._clients if other not in clients]
        directions = self._random.sample([(side, others), (others, side)], 1 if is_one_way else 2)
        kind = "one_way_partition" if is_one_way else "partition"
        self._drop_packets(kind, nodes, clients, directions)

    def _partition_client(self) -> None:
        client = self._random.choice(self._clients[1:])
        side, others = [get_client_group(client)], [*map(get_node_group, self._nodes)]
        self._drop_packets("client_partition", [], [client], [(side, others), (others, side)])

    def _lose_packets(self) -> None:
        groups = [*map(get_node_group, self._nodes), *map(get_client_group, self._clients)]
        percent = self._random.choice([1, 5, 20])
        self._drop_packets("packet_loss", self._nodes, self._clients, [(groups, groups)], percent)

    def _drop_packets(
        self, kind: str, nodes: list[int], clients: list[int],
        directions: list[tuple[list[int], list[int]]], percent: int = 100,
    ) -> None:
        assert self._network
        with self._record_fault(kind, nodes, clients, NETWORK_RECOVERY_SECONDS):
            with self._network.drop_packets(directions, percent):
                self._hold_fault()

    def _choose_nodes(self, count: int) -> list[int]:
        """Includes up to `count` leaders, and at least one."""
        leaders = self._cluster.get_leaders()
        self._random.shuffle(leaders)
        leaders = leaders[:self._random.randint(1, count)]
        others = [node for node in self._nodes if node not in leaders]
        return leaders + self._random.sample(others, count - len(leaders))

    def _hold_fault(self) -> None:
        time.sleep(self._random.uniform(2.5, 6))

    def _wait_for_backfill(self) -> None:
        self._cluster.run_command("backfill", "wait", "--timeout", 600)

    def _replace_nodes(self, stopped_nodes: list[int]) -> None:
        for node in stopped_nodes:
            shutil.rmtree(self._cluster.get_node_directory(node))
        self._cluster.start_nodes(stopped_nodes)
        self._cluster.wait_until_healthy()
        self._wait_for_backfill()
        for status in self._cluster.get_status()["nodes"]:
            if status["state"] == "dead":
                self._cluster.run_command("admin", "remove", status["id"])

    def _flip_bits(self, nodes: list[int]) -> None:
        for disk in (disk for node in nodes for disk in self._cluster.get_disk_directories(node)):
            directory = disk / "storage"
            for path in [directory / "journal", *directory.glob("fragments/*/*")]:
                with contextlib.suppress(FileNotFoundError), open(path, "r+b", 0) as file:
                    size = file.seek(0, os.SEEK_END)
                    for _ in range(min(size // 4096, MAX_FLIPPED_BITS_PER_FILE)):
                        offset = self._random.randrange(size)
                        file.seek(offset)
                        byte = int.from_bytes(file.read(1)) ^ 1 << self._random.randrange(8)
                        file.seek(offset)
                        file.write(byte.to_bytes(1))

    @contextlib.contextmanager
    def _delay_nodes(self, nodes: list[int], option: str, delay_ms: int) -> Iterator[None]:
        def run_on_nodes(*arguments: object) -> None:
            with ThreadPoolExecutor(len(nodes)) as executor:
                list(executor.map(
                    lambda node: self._cluster.run_command("fault", node, *arguments), nodes
                ))

        run_on_nodes(option, delay_ms)
        yield
        run_on_nodes("--clear")

    @contextlib.contextmanager
    def _delay_all_nodes(self) -> Iterator[None]:
        """Lengthens every round trip, so that most threads are between two rounds of a call."""
        with self._record_fault("slow", self._nodes):
            with self._delay_nodes(self._nodes, "--network-delay-ms", 60):
                time.sleep(self._random.uniform(0.5, 1.5))
                yield

    @contextlib.contextmanager
    def _stop_nodes(self, nodes: list[int]) -> Iterator[None]:
        self._cluster.kill_nodes(nodes)
        with self._record_outage(nodes):
            yield
        self._cluster.start_nodes(nodes)

    @contextlib.contextmanager
    def _suspend_nodes(self, nodes: list[int]) -> Iterator[None]:
        self._cluster.signal_nodes(nodes, signal.SIGSTOP)
        yield
        self._cluster.signal_nodes(nodes, signal.SIGCONT)

    def _isolate_nodes(self, nodes: list[int]) -> _FaultScope:
        """Every client still reaches every node."""
        assert self._network
        side = [*map(get_node_group, nodes)]
        others = [get_node_group(node) for node in self._nodes if node not in nodes]
        return self._network.drop_packets([(side, others), (others, side)], 100)

    @contextlib.contextmanager
    def _keep_old_terms(self, leaders: list[int]) -> Iterator[None]:
        """Pauses `leaders` and the serial readers, and resumes them unaware of the new leaders."""
        with contextlib.ExitStack() as stack:
            with self._suspend_clients(self._cluster.serial_readers), self._suspend_nodes(leaders):
                stack.enter_context(self._isolate_nodes(leaders))
                yield
            time.sleep(0.3)

    @contextlib.contextmanager
    def _suspend_clients(self, clients: list[int]) -> Iterator[None]:
        with self._record_client_fault("client_pause", clients):
            for client in clients:
                self._cluster.signal_client(client, signal.SIGSTOP)
            yield
            for client in clients:
                self._cluster.signal_client(client, signal.SIGCONT)

    @contextlib.contextmanager
    def _stop_clients(self, clients: list[int]) -> Iterator[None]:
        with self._record_client_fault("client_kill", clients):
            for client in clients:
                self._cluster.kill_client(client)
            yield
            for client in clients:
                self._cluster.start_client(client)

    @contextlib.contextmanager
    def _fail_writers(self) -> Iterator[None]:
        """Kills and pauses clients with uncommitted writes, and cuts one off from the leaders."""
        writers = [client for client in self._clients if client not in self._cluster.serial_readers]
        self._random.shuffle(writers)
        with contextlib.ExitStack() as stack:
            if self._network:
                side = [*map(get_client_group, writers[2:3])]
                leaders = [*map(get_node_group, self._cluster.get_leaders())]
                stack.enter_context(self._record_client_fault("client_partition", writers[2:3]))
                stack.callback(time.sleep, NETWORK_RECOVERY_SECONDS)
                directions = [(side, leaders), (leaders, side)]
                stack.enter_context(self._network.drop_packets(directions, 100))
            stack.enter_context(self._suspend_clients(writers[1::4]))
            stack.enter_context(self._stop_clients(writers[::4]))
            yield

    @contextlib.contextmanager
    def _record_client_fault(self, kind: str, clients: list[int]) -> Iterator[None]:
        start = time.monotonic()
        yield
        self._writer.write_record(
            "fault", kind=kind, start=start, end=time.monotonic(), clients=clients
        )

    @contextlib.contextmanager
    def _record_outage(self, nodes: list[int]) -> Iterator[None]:
        start = time.monotonic()
        yield
        self._writer.write_record(
            "fault", kind="outage", start=start, end=time.monotonic(), nodes=nodes
        )

    @contextlib.contextmanager
    def _record_fault(
        self, kind: str, nodes: list[int], clients: list[int] | None = None,
        recovery_seconds: float = RECOVERY_SECONDS,
    ) -> Iterator[None]:
        start = time.monotonic()
        try:
            yield
            self._cluster.wait_until_healthy()
            time.sleep(recovery_seconds)
        finally:
            self._writer.write_record(
                "fault", kind=kind, start=start, end=time.monotonic(), nodes=nodes,
                clients=clients or [],
            )
