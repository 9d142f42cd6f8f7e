"""A large write on a mount has 2 s for each part."""

import errno
import os
import time

import pytest

from known_issue import KnownIssue, check_known_issue


# A larger fs.fuse.max_pages_limit, or a refusal on a busy host, ends the call in time.
@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="late-large-write")
def test_large_write_on_slow_disks_meets_the_deadline(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=1)
    path, contents = cluster.mounts[0] / "file", os.urandom(32 << 20)
    with open(path, "wb", buffering=0) as file:
        for index in range(cluster.node_count):
            cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 100)
        start_time = time.monotonic()
        try:
            assert file.write(contents) == len(contents)
        except OSError as error:
            assert error.errno == errno.EIO
            contents = b""
        seconds = time.monotonic() - start_time
    assert path.read_bytes() == contents
    check_known_issue(seconds <= 2, f"seconds={seconds}")
