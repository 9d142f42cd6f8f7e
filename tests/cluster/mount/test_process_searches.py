"""A search of /proc takes time per process, which many mounts of one busy machine multiply."""

import os
import shutil
import subprocess
import time

import pytest

from local_cluster import wait_until
from mount_support import add_mount, open_descriptor
from test_kernel_attributes import requires_root
from test_system_calls import APPEND_FLAGS


@requires_root
@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_slow_appends_to_a_new_file_start_no_search(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    for index in range(14):
        cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 100)
    trace_path = tmp_path / "trace"

    def has_searched():
        return '"/proc", ' in trace_path.read_text()

    with add_mount(cluster) as (root, process_id), subprocess.Popen(
            ["strace", "-f", "-p", str(process_id), "-o", trace_path, "-e", "trace=openat"],
            stderr=subprocess.PIPE) as tracer:
        try:
            assert b"attached" in tracer.stderr.readline()
            with open_descriptor(root / "log", APPEND_FLAGS) as descriptor:
                # Longer than the interval at which the mount polls the mount tables.
                end_time = time.monotonic() + 3
                while time.monotonic() < end_time:
                    os.write(descriptor, b"line\n")
            assert not has_searched()
            # This lookup could be that of mount(2).
            (root / "log").stat()
            wait_until(has_searched)
        finally:
            tracer.terminate()
