"""The directories in which one system runs a group of jobs, and the times of those jobs."""

import contextlib
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path


class VerificationError(Exception):
    pass


def verify_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise VerificationError(f"{description}: got {actual!r:.200}, expected {expected!r:.200}")


def run_program(*command: object, cwd: Path | None = None, **environment: str) -> str:
    return subprocess.check_output([str(word) for word in command], text=True, cwd=cwd,
                                   env={**os.environ, **environment})


@dataclass
class Workspace:
    """`writer` and `reader` are one empty directory below the roots of two mounts."""

    writer: Path
    reader: Path
    # Local, and shared by all systems and rounds.
    input_directory: Path
    scale: float
    # With this configuration file, the jobs use write-once and published trees.
    config_path: Path | None
    quorumfs_binary: Path
    seconds: dict[str, float] = field(default_factory=dict)
    published_names: list[str] = field(default_factory=list)

    def scale_count(self, count: int) -> int:
        return max(1, round(count * self.scale))

    def get_input(self, name: str, create_input: Callable[[Path], object]) -> Path:
        """Return a local directory, which create_input(directory) fills on first use."""
        directory = self.input_directory / name
        if not directory.exists():
            directory.mkdir()
            create_input(directory)
        return directory

    def create_write_once_tree(self, name: str) -> None:
        (self.writer / name).mkdir()
        self._run_tree_command(name, "write-once", "on")

    def publish_tree(self, name: str) -> None:
        self._run_tree_command(name, "publish", "--yes")
        self.published_names.append(name)

    def unpublish_trees(self) -> None:
        while self.published_names:
            self._run_tree_command(self.published_names.pop(), "unpublish")

    def _run_tree_command(self, name: str, *arguments: str) -> None:
        if self.config_path:
            run_program(self.quorumfs_binary, *arguments, f"/{self.writer.name}/{name}",
                        QUORUMFS_CONFIG=str(self.config_path))

    @contextlib.contextmanager
    def time_job(self, name: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.seconds[name] = time.monotonic() - start_time

    def time_program(self, name: str, *command: object, cwd: Path | None = None,
                     **environment: str) -> str:
        with self.time_job(name):
            return run_program(*command, cwd=cwd, **environment)
