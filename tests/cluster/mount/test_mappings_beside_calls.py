"""Shared mappings whose pages the kernel drops during a read or write of the same mount."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from history_checker import system_calls
from known_issue import KnownIssue, check_known_issue
from mount_support import (
    FORK_CONTEXT, add_mount, expect_errno, join_processes, open_descriptor, start_process,
)
from mount_variants import repeat_in_background
from test_page_writes import (  # noqa: F401
    FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, map_file, pytestmark,
)

SYNC_FILE_RANGE_WRITE = 2

IO_SETUP_EXPRESSION = (
    f"ctypes.CDLL(None).syscall({system_calls._IO_SETUP}, 1, ctypes.byref(ctypes.c_ulong()))"
)
FILL_PROGRAM = """
import ctypes, mmap, os, sys
source, target = open(sys.argv[1], "rb", 0), open(sys.argv[2], "r+b")
mapping = mmap.mmap(target.fileno(), 0)
for offset in range(0, 1 << 19, 1 << 17):
    view = memoryview(mapping)[offset:offset + (1 << 17)]
    assert {read_expression} == len(view)
    mapping.flush()
"""
PLAIN_READ = "source.readinto(view)"
VECTORED_READ = "os.preadv(source.fileno(), [view[:5000], view[5000:]], offset)"


def map_again(descriptor):
    mmap.mmap(descriptor, 1).close()


def lock_file(descriptor):
    fcntl.flock(descriptor, fcntl.LOCK_SH)


def extend_file(descriptor):
    os.ftruncate(descriptor, os.fstat(descriptor).st_size + 1)


def count_lost_bytes(directories, read_expression, call, mount_index=0):
    """Fill a mapping by `read_expression`, beside call(descriptor) on its file."""
    data = random.randbytes(1 << 19)
    (directories[0] / "source").write_bytes(data)
    (directories[0] / "target").write_bytes(bytes(len(data)))

    def use_target():
        with open_descriptor(directories[mount_index] / "target", os.O_RDWR) as descriptor:
            call(descriptor)
        time.sleep(0.001)

    with repeat_in_background(use_target):
        subprocess.run([sys.executable, "-c", FILL_PROGRAM.format(read_expression=read_expression),
                        directories[0] / "source", directories[0] / "target"],
                       check=True, timeout=300)
    stored = (directories[1] / "target").read_bytes()[:len(data)]
    return sum(actual != expected for actual, expected in zip(stored, data, strict=True))


@pytest.mark.parametrize("read_expression, call, mount_index", [
    (PLAIN_READ, map_again, 0), (VECTORED_READ, lock_file, 0),
    (VECTORED_READ, extend_file, 0), (PLAIN_READ, extend_file, 1),
    (f"{IO_SETUP_EXPRESSION} == 0 and {PLAIN_READ}", map_again, 0),
], ids=["mmap", "lock", "resize", "remote_resize", "mmap_with_aio_queue"])
def test_read_into_a_mapping_is_stored_beside_another_call(
    shared_directories, read_expression, call, mount_index
):
    assert count_lost_bytes(shared_directories, read_expression, call, mount_index) == 0


def test_short_read_of_several_requests_changes_only_its_bytes_of_a_mapping(shared_directories):
    data = random.randbytes((4 << 20) + 5000)
    (shared_directories[0] / "source").write_bytes(data)
    (shared_directories[0] / "target").write_bytes(b"." * (5 << 20))
    program = """
import mmap, os, sys
view, private_buffer = memoryview(mmap.mmap(os.open("target", os.O_RDWR), 0)), bytearray(100)
length = os.preadv(os.open("source", os.O_RDONLY), [view[1:11], private_buffer, view[20:]], 3)
view.obj.flush()
sys.stdout.buffer.write(b"%d " % length + private_buffer)
"""
    output = subprocess.check_output([sys.executable, "-c", program], cwd=shared_directories[0],
                                     timeout=300)
    assert output == b"%d " % (len(data) - 3) + data[13:113]
    expected = (b"." + data[3:13] + b"." * 9 + data[113:]).ljust(5 << 20, b".")
    assert (shared_directories[1] / "target").read_bytes() == expected


def test_stores_keep_the_writes_of_their_mount_to_the_same_page(shared_directories):
    path = shared_directories[0] / "file"
    path.write_bytes(bytes(200))

    def store_first_byte():
        mapping[0] = 1
        time.sleep(0.0001)

    with map_file(path) as (descriptor, mapping):
        with repeat_in_background(store_first_byte):
            for offset in range(1, 200):
                os.pwrite(descriptor, b"w", offset)
        mapping[199] = 2
    assert (shared_directories[1] / "file").read_bytes() == b"\1" + b"w" * 198 + b"\2"


def test_copy_keeps_the_stores_to_the_rest_of_its_page(shared_directories):
    source_path, target_path = (shared_directories[0] / name for name in ("source", "target"))
    source_path.write_bytes(b"c" * 100)
    target_path.write_bytes(bytes(200))

    def copy_source():
        assert os.copy_file_range(source, target, 100, 0, 200) == 100

    with map_file(target_path) as (target, mapping), \
            open_descriptor(source_path, os.O_RDONLY) as source:
        assert mapping[0] == 0
        with repeat_in_background(copy_source):
            for offset in range(200):
                mapping[offset] = 1
                time.sleep(0.001)
    assert (shared_directories[1] / "target").read_bytes() == b"\1" * 200 + b"c" * 100


def count_first_stores_lost_beside_copies(directory, round_count):
    """Make the first store to a page at a random time during a copy to the rest of that page."""
    (directory / "source").write_bytes(b"c")
    lost_count, copy_seconds = 0, 0

    def measure_copy(target):
        start_time = time.monotonic()
        assert os.copy_file_range(source, target, 1, 0, 1) == 1
        return time.monotonic() - start_time

    with open_descriptor(directory / "source", os.O_RDONLY) as source, \
            ThreadPoolExecutor(1) as executor:
        for index in range(round_count):
            path = directory / f"target{index}"
            path.write_bytes(bytes(2))
            with map_file(path) as (target, mapping):
                address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
                copy = executor.submit(measure_copy, target)
                time.sleep(random.uniform(0, copy_seconds))
                # Unlike an assignment, this releases the interpreter's lock during the page fault.
                ctypes.memset(address, 1, 1)
                copy_seconds = copy.result(60)
                mapping.flush()
                lost_count += os.pread(target, 2, 0) != b"\1c"
    return lost_count


def test_copy_keeps_the_first_store_to_the_rest_of_its_page(shared_directories):
    assert count_first_stores_lost_beside_copies(shared_directories[0], 100) == 0


def test_store_after_a_killed_large_write_is_stored(shared_directories):
    path, size, offset = shared_directories[0] / "file", 4 << 20, 3 << 20
    data = bytes(size)

    def write_data(is_writing):
        is_writing.value = True
        os.pwrite(descriptor, data, 0)

    path.write_bytes(data)
    with map_file(path) as (descriptor, mapping):
        for value in range(1, 7):
            is_writing = FORK_CONTEXT.RawValue("b")
            writer = start_process(write_data, is_writing)
            kill_time = time.monotonic() + 60
            while time.monotonic() < kill_time:
                assert mapping[offset] < value
                if is_writing.value:
                    kill_time = min(kill_time, time.monotonic() + 0.008)
            writer.kill()
            writer.join(60)
            # This waits for the outcome of a cancelled write.
            os.pread(descriptor, 1, 0)
            mapping[offset] = value
            mapping.flush()
            assert os.pread(descriptor, 1, offset) == bytes([value])


@pytest.mark.parametrize("offset, length", [(32 << 20, 500_000), ((32 << 20) + 1, 60 << 10)])
def test_copy_into_a_mapped_file_is_not_torn(shared_directories, offset, length):
    path = shared_directories[0] / "file"
    path.touch()
    os.truncate(path, offset + length)

    def copy_new_data():
        os.pwrite(descriptor, random.randbytes(1) * length, 16 << 20)
        assert os.copy_file_range(descriptor, descriptor, length, 16 << 20, offset) == length

    with map_file(path) as (descriptor, mapping):
        mapping.madvise(mmap.MADV_RANDOM)
        assert mapping[offset] == 0
        with repeat_in_background(copy_new_data):
            torn_count = sum(len(set(os.pread(descriptor, length, offset))) > 1 for _ in range(30))
    assert torn_count == 0


def test_long_unaligned_copy_is_refused_only_if_its_target_can_be_mapped(shared_directories):
    source_path, target_path = (shared_directories[0] / name for name in ("source", "target"))
    data = random.randbytes((60 << 10) + 1)
    source_path.write_bytes(data)
    with open_descriptor(source_path, os.O_RDONLY) as source, \
            open_descriptor(target_path, os.O_WRONLY | os.O_CREAT) as target:
        assert os.copy_file_range(source, target, len(data), 0, 1) == len(data)
        with open_descriptor(target_path, os.O_RDWR), expect_errno(errno.EINVAL):
            os.copy_file_range(source, target, len(data), 0, 2)
    assert target_path.read_bytes() == b"\0" + data


def test_store_keeps_the_end_of_a_large_write(shared_directories):
    def store_and_unmap():
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[length] = 1

    length = 3_000_000
    with open_descriptor(shared_directories[0] / "file", os.O_RDWR | os.O_CREAT) as descriptor:
        os.ftruncate(descriptor, length + 1)
        with repeat_in_background(store_and_unmap):
            for value in range(1, 9):
                assert os.pwrite(descriptor, bytes([value]) * length, 0) == length
                assert os.pread(descriptor, 1, length - 1) == bytes([value])


def test_store_keeps_the_other_bytes_of_an_aligned_copy(shared_directories):
    def store_and_unmap():
        with mmap.mmap(descriptor, 1) as mapping:
            mapping[0] = 1

    length = mmap.PAGESIZE
    with open_descriptor(shared_directories[0] / "file", os.O_RDWR | os.O_CREAT) as descriptor:
        os.ftruncate(descriptor, 2 * length)
        with repeat_in_background(store_and_unmap):
            for value in range(1, 21):
                os.pwrite(descriptor, bytes([value]) * length, length)
                assert os.copy_file_range(descriptor, descriptor, length, length, 0) == length
                assert os.pread(descriptor, 1, 1) == bytes([value])


def count_lost_stores(path, reader_path, write_count):
    """Store to the last byte of each write as soon as a read of `reader_path` returns it."""
    length, lost_count = 16_000_000, 0
    path.touch()
    os.truncate(path, length)
    with map_file(path) as (descriptor, mapping), ThreadPoolExecutor(1) as executor, \
            open_descriptor(reader_path, os.O_RDONLY) as reader:
        assert mapping[0] == 0
        for value in range(1, write_count + 1):
            write = executor.submit(os.pwrite, descriptor, bytes([value]) * length, 0)
            while os.pread(reader, 1, length - 1)[0] != value and not write.done():
                assert mapping[-1] in (*range(value + 1), 255)
            mapping[-1] = 255
            mapping.flush()
            assert write.result(60) == length
            lost_count += os.pread(descriptor, 1, length - 1)[0] != 255
    return lost_count


def test_store_to_a_write_that_another_mount_has_read_is_stored(shared_directories):
    local, remote = (directory / "file" for directory in shared_directories)
    assert count_lost_stores(local, remote, 3) == 0


def test_store_to_the_visible_end_of_a_large_write_is_stored(shared_directories):
    path = shared_directories[0] / "file"
    assert count_lost_stores(path, path, 3) == 0


def clear_range(descriptor, offset, length, mode=FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE):
    if ctypes.CDLL(None, use_errno=True).fallocate(
            descriptor, mode, ctypes.c_long(offset), ctypes.c_long(length)) != 0:
        raise OSError(ctypes.get_errno(), f"fallocate with {offset=} and {length=} failed")


def start_page_writes(descriptor):
    assert ctypes.CDLL(None).sync_file_range(
        descriptor, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE) == 0
    # The mount receives this request after the page writes.
    os.statvfs(descriptor)


@contextlib.contextmanager
def map_watched_file(start_cluster, data):
    """Yield a descriptor and a mapping of a file, and another mount's descriptor and pid."""
    cluster = start_cluster(node_count=14, settings={
        "metadata.watch_timeout_ms": 20_000, "client.operation_timeout_ms": 30_000,
    })
    path = cluster.mounts[0] / "file"
    path.write_bytes(data)
    with add_mount(cluster) as (mount_point, watcher_pid), \
            open_descriptor(mount_point / "file", os.O_RDONLY) as reader, \
            map_file(path) as (descriptor, mapping):
        yield descriptor, mapping, reader, watcher_pid


@contextlib.contextmanager
def delay_change(watcher_pid, change, *arguments):
    """Run the block during change(*arguments), which waits for the paused mount `watcher_pid`."""
    with ThreadPoolExecutor(1) as executor:
        os.kill(watcher_pid, signal.SIGSTOP)
        try:
            call = executor.submit(change, *arguments)
            # The sleep makes the calls overlap. The other order has the same expected contents.
            time.sleep(0.3)
            yield
        finally:
            os.kill(watcher_pid, signal.SIGCONT)
        call.result(60)


def test_first_store_to_a_page_during_the_commit_of_a_copy_is_stored(start_cluster):
    with map_watched_file(start_cluster, b"abc") as (descriptor, mapping, _, watcher_pid):
        with delay_change(watcher_pid, os.copy_file_range, descriptor, descriptor, 1, 2, 1):
            process = start_process(mapping.write, b"x")
            time.sleep(0.2)
        join_processes(process)
        mapping.flush()
        assert os.pread(descriptor, 3, 0) == b"xcc"


def start_store(descriptor, mapping, offsets, data):
    """Return a process that stores `data`. Its page fault waits for the change in progress."""
    def store_and_start_page_writes():
        mapping[offsets] = data
        start_page_writes(descriptor)

    process = start_process(store_and_start_page_writes)
    process.join(0.2)
    return process


@pytest.mark.parametrize("is_locked", [False, True])
def test_page_write_during_a_hole_punch_keeps_the_hole(start_cluster, is_locked):
    with map_watched_file(start_cluster, b"abc") as (descriptor, mapping, _, watcher_pid):
        if is_locked:
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1)
        assert mapping[:] == b"abc"
        with delay_change(watcher_pid, clear_range, descriptor, 1, 1):
            process = start_store(descriptor, mapping, slice(1), b"x")
        join_processes(process)
        mapping.flush()
        assert os.pread(descriptor, 3, 0) == b"x\0c"
        mapping[1:2] = b"b"
        mapping.flush()
        assert os.pread(descriptor, 3, 0) == b"xbc"


def test_page_write_during_a_hole_punch_keeps_later_stores_to_another_page(start_cluster):
    page_size, lock_count = mmap.PAGESIZE, 100
    data = b"a" * 2 * page_size
    with map_watched_file(start_cluster, data) as (descriptor, mapping, reader, watcher_pid):
        for offset in (*range(0, 2 * lock_count, 2), page_size):
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, offset)
        mapping.madvise(mmap.MADV_RANDOM)
        assert mapping[:1] == b"a"
        with delay_change(watcher_pid, clear_range, descriptor, page_size - 1, 2):
            # Each locked byte is a commit, so this page write ends after that of the second page.
            process = start_store(descriptor, mapping, slice(0, 2 * lock_count, 2),
                                  b"x" * lock_count)
            os.kill(watcher_pid, signal.SIGCONT)
            deadline = time.monotonic() + 60
            while os.pread(reader, 1, 0) != b"x":
                assert time.monotonic() < deadline
            mapping[page_size] = 1
            start_page_writes(descriptor)
        join_processes(process)
        mapping.flush()
        mapping[page_size] = 0
        mapping.flush()
        assert os.pread(descriptor, 3, page_size - 1) == b"\0\0a"


def count_undone_holes(directory):
    def store_and_unmap():
        with mmap.mmap(descriptor, 1) as mapping:
            mapping[0] = 1

    undone_count = 0
    with open_descriptor(directory / "file", os.O_RDWR | os.O_CREAT) as descriptor:
        os.ftruncate(descriptor, 2)
        with repeat_in_background(store_and_unmap):
            for _ in range(100):
                os.pwrite(descriptor, b"x", 1)
                clear_range(descriptor, 1, 1)
                undone_count += os.pread(descriptor, 1, 1) != b"\0"
    return undone_count


def test_store_keeps_a_hole_that_its_mount_punches_in_the_same_page(shared_directories):
    assert count_undone_holes(shared_directories[0]) == 0


def test_store_refills_a_locked_record_that_was_punched_during_its_page_read(shared_directories):
    path = shared_directories[0] / "file"
    # Many extents make the page read slower than the punch.
    with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
        for offset in range(0, 1 << 16, 512):
            os.pwrite(descriptor, b"a" * 500, offset)
    with map_file(path) as (descriptor, mapping):
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1)
        with repeat_in_background(lambda: mapping[0]):
            for _ in range(200):
                os.pwrite(descriptor, b"x", 1)
                clear_range(descriptor, 1, 1)
                mapping[1:2] = b"x"
                assert os.pread(descriptor, 1, 1) == b"x"


def count_writes_interrupted_by_mmap(path):
    """Map the file while other threads of the process overwrite it, and verify its contents."""
    interrupted_count, thread_count, length = FORK_CONTEXT.RawValue("i"), 2, 2 << 20
    libc = ctypes.CDLL(None, use_errno=True)

    def write_until_mapped(descriptor, offset, has_started, is_mapped):
        expected = bytes(length)
        while not is_mapped.is_set():
            data = bytes([expected[0] ^ 1]) * length
            has_started.set()
            # os.pwrite() would repeat an interrupted call.
            result = libc.pwrite(descriptor, data, ctypes.c_size_t(length), ctypes.c_long(offset))
            if result == length:
                expected = data
                continue
            assert (result, ctypes.get_errno()) == (-1, errno.EINTR)
            interrupted_count.value += 1
            break
        assert os.pread(descriptor, length, offset) == expected

    def map_during_writes():
        events = threading.Event(), threading.Event()
        with open_descriptor(path, os.O_RDWR | os.O_CREAT | os.O_EXCL) as descriptor, \
                ThreadPoolExecutor(thread_count) as executor:
            os.ftruncate(descriptor, thread_count * length)
            writers = [executor.submit(write_until_mapped, descriptor, index * length, *events)
                       for index in range(thread_count)]
            assert events[0].wait(60)
            mmap.mmap(descriptor, 1).close()
            events[1].set()
            for writer in writers:
                writer.result()

    for _ in range(10):
        process = start_process(map_during_writes)
        try:
            join_processes(process, timeout=30)
        finally:
            process.kill()
        path.unlink()
        if interrupted_count.value > 0:
            break
    return interrupted_count.value


def test_mmap_during_large_overwrites_of_its_process_returns(shared_directories):
    count_writes_interrupted_by_mmap(shared_directories[0] / "file")


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="mmap locks the write's buffer")
def test_mmap_interrupts_no_overwrite_of_its_process(shared_directories):
    interrupted_count = count_writes_interrupted_by_mmap(shared_directories[0] / "file")
    check_known_issue(interrupted_count == 0, f"{interrupted_count} writes gave EINTR")
