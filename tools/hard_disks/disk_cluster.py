"""9 metadata nodes on tmpfs, and storage nodes on emulated hard disks with tmpfs as their SSD."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from hard_disks.emulated_disks import EmulatedDisks, mount_file_system, run_command

METADATA_NODE_COUNT = 9
_FIRST_PORT = 7400
_SETTINGS = ["replication.journal_bytes=16777216", "storage.journal_bytes=33554432",
             "memory_bytes=1000000000"]


class DiskCluster:
    """The cluster lasts until `stack` closes."""

    def __init__(self, stack: contextlib.ExitStack, binary: Path, emulator: Path, node_count: int,
                 disks_per_node: int, has_ssd: bool, settings: list[str]) -> None:
        self.binary = binary
        self.root = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="hard-disks-")))
        mount_file_system(stack, self.root, "-t", "tmpfs", "-o", "nr_inodes=0", "tmpfs")
        self.disks = EmulatedDisks(stack, emulator, self.root, node_count * disks_per_node)
        self.config_path = self.root / "site/admin.toml"
        self.storage_names = [f"storage.{index}" for index in range(node_count)]
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        stack.callback(lambda: self.kill_nodes(list(self._processes)))
        stack.callback(self.disks.set_delay_factor, 0)

        fields = {f"metadata.{index}": f"roles=metadata directories={self.root}/metadata.{index}"
                  for index in range(METADATA_NODE_COUNT)}
        for index, name in enumerate(self.storage_names):
            mount_points = self.disks.mount_points[index * disks_per_node:][:disks_per_node]
            fields[name] = "roles=storage directories=" + ",".join(
                f"{mount_point}/data" for mount_point in mount_points)
            if has_ssd:
                (self.root / name).mkdir()
                fields[name] += f" fast_directory={self.root / name}"
        (self.root / "hosts").write_text("".join(
            f"127.0.0.1:{_FIRST_PORT + 2 * index} name={name} {text}\n"
            for index, (name, text) in enumerate(fields.items())))
        self._write_configuration(_SETTINGS + settings)
        self._start_nodes(list(fields))
        self.run_command("cluster", "bootstrap", "--partitions", 4)

    def run_command(self, *arguments: object) -> str:
        return run_command(self.binary, *arguments, "--config", self.config_path)

    def get_status(self) -> dict[str, Any]:
        return dict(json.loads(self.run_command("status", "--json")))

    def kill_nodes(self, names: list[str]) -> None:
        processes = [self._processes.pop(name) for name in names]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def restart_storage_nodes(self, settings: list[str]) -> None:
        self.kill_nodes(self.storage_names)
        self._write_configuration(settings)
        self._start_nodes(self.storage_names)
        while not self.get_status()["is_writable"]:
            time.sleep(0.5)

    def evict_fragment_pages(self) -> None:
        for path in self.root.glob("disk.*/data/storage/fragments/*/*"):
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def _write_configuration(self, settings: list[str]) -> None:
        run_command(self.binary, "cluster", "init", self.root / "hosts", self.root / "site",
                    *(f"--set={setting}" for setting in settings))

    def _start_nodes(self, names: list[str]) -> None:
        for name in names:
            config_path = self.root / f"site/nodes/{name}/node.toml"
            with open(self.root / f"{name}.log", "ab") as log:
                self._processes[name] = subprocess.Popen(
                    [self.binary, "node", "--config", config_path], stdout=log, stderr=log)
