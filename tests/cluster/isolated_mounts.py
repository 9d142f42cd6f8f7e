"""Mounts that cannot inspect their callers."""

import contextlib
import subprocess
import tempfile
from pathlib import Path

import pytest

from local_cluster import BINARY, wait_until


@contextlib.contextmanager
def add_container_mount(cluster):
    """Yield the mount point of a mount in its own PID namespace, where every caller has id 0."""
    prefix = ["unshare", "--pid", "--fork", "--kill-child"]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("PID namespaces are unavailable")
    mount_point = Path(tempfile.mkdtemp(dir=cluster.directory))
    process = subprocess.Popen([
        *prefix, BINARY, "mount", mount_point, "--foreground", "--config", cluster.config_path,
        "--log-file", cluster.directory / "log" / f"{mount_point.name}.log",
    ])
    try:
        wait_until(mount_point.is_mount)
        yield mount_point
    finally:
        process.kill()
        process.wait()
        subprocess.run(["fusermount3", "-uz", mount_point], capture_output=True)
