"""In an outage, a write does not wait for the timeout of a call that holds a lock of the kernel."""

import contextlib
import errno
import faulthandler
import mmap
import os
import resource
import time

from mount_support import expect_errno, open_descriptor, start_process
from test_mapping_limits import wait_for_request

CALLS = {
    "ftruncate": lambda writer, reader, mapping: os.ftruncate(writer, 1),
    "fchmod": lambda writer, reader, mapping: os.fchmod(reader, 0o600),
    "futimens": lambda writer, reader, mapping: os.utime(reader),
    "lseek": lambda writer, reader, mapping: os.lseek(reader, 0, os.SEEK_END),
    "page_fault": lambda writer, reader, mapping: mapping[0],
    "fallocate": lambda writer, reader, mapping: os.posix_fallocate(writer, 0, 100),
}
# The deadline of 2 s, and a margin for a loaded machine. Those calls time out after 10 s.
MAX_WRITE_SECONDS = 4


def test_write_is_refused_in_time_behind_other_calls(start_cluster):
    cluster = start_cluster(node_count=14)

    def make_call(name):
        # The page fault ends with SIGBUS.
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        faulthandler.disable()
        with contextlib.suppress(OSError):
            CALLS[name](*files[name])

    with contextlib.ExitStack() as stack:
        files = {}
        for name in CALLS:
            (path := cluster.mounts[0] / name).write_bytes(b"old")
            writer, other = (stack.enter_context(open_descriptor(path, flags))
                             for flags in (os.O_WRONLY, os.O_RDONLY))
            files[name] = writer, other, stack.enter_context(mmap.mmap(other, 0, mmap.MAP_PRIVATE))
        cluster.pause_nodes(range(14))
        stack.callback(cluster.resume_nodes, range(14))
        for name, (writer, _, _) in files.items():
            process = start_process(make_call, name)
            stack.callback(process.join, 60)
            stack.callback(process.kill)
            wait_for_request(process)
            start_time = time.monotonic()
            with expect_errno(errno.EIO):
                os.pwrite(writer, b"new", 0)
            assert time.monotonic() - start_time < MAX_WRITE_SECONDS, name
