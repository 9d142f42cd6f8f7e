"""XFS file systems on the images of tests/benchmarks/hard_disk_emulator.cpp."""

import contextlib
import mmap
import struct
import subprocess
import time
from collections import Counter
from pathlib import Path

_COUNTER_NAMES = ("read_count", "write_count", "read_bytes", "write_bytes", "read_seeks",
                  "write_seeks", "busy_nanoseconds")
_ROW_BYTES = 64


def run_command(*arguments: object) -> str:
    return subprocess.check_output(list(map(str, arguments)), text=True)


def mount_file_system(stack: contextlib.ExitStack, mount_point: Path, *arguments: object) -> None:
    mount_point.mkdir(exist_ok=True)
    run_command("mount", *arguments, mount_point)
    stack.callback(run_command, "umount", mount_point)


class EmulatedDisks:
    """The disks last until `stack` closes. Their delays are off initially."""

    def __init__(self, stack: contextlib.ExitStack, emulator: Path, root: Path, count: int) -> None:
        self.mount_points = [root / f"disk.{index}" for index in range(count)]
        images = root / "images"
        images.mkdir()
        with open(root / "counters", "w+b") as file:
            file.truncate(count * _ROW_BYTES)
            self._counters = stack.enter_context(mmap.mmap(file.fileno(), 0))
        process = stack.enter_context(subprocess.Popen([emulator, images, file.name, str(count)]))
        stack.callback(process.kill)
        while not (images / "0").exists():
            if process.poll() is not None:
                raise RuntimeError(f"{emulator} exited with {process.returncode}")
            time.sleep(0.02)
        # A loop device detaches some time after the unmount of its file system.
        stack.callback(time.sleep, 1)
        stack.callback(run_command, "umount", "--lazy", images)
        for index, mount_point in enumerate(self.mount_points):
            device = run_command("losetup", "--find", "--show", "--direct-io=on", "--sector-size",
                                 4096, images / str(index)).strip()
            try:
                run_command("mkfs.xfs", "-q", "-K", "-l", "size=64m", device)
                mount_file_system(stack, mount_point, "-o", "noatime", device)
            finally:
                run_command("losetup", "--detach", device)
        stack.callback(self.set_delay_factor, 0)

    def set_delay_factor(self, factor: int) -> None:
        for index in range(len(self.mount_points)):
            struct.pack_into("q", self._counters, index * _ROW_BYTES, factor)

    def read_counters(self) -> Counter[str]:
        """Return the sums over all disks."""
        totals: Counter[str] = Counter()
        for index in range(len(self.mount_points)):
            values = struct.unpack_from("7q", self._counters, index * _ROW_BYTES + 8)
            totals.update(dict(zip(_COUNTER_NAMES, values)))
        return totals
