"""File contents through two mounts."""

import ctypes
import errno
import mmap
import os
import random
import shutil
import subprocess

import pytest

from history_checker.system_calls import has_kernel_version
from history_checker import system_calls
from mount_support import expect_errno, join_processes, open_descriptor, start_process

# The largest buffer that the kernel passes as one request, whatever its alignment.
MAX_ATOMIC_WRITE_LENGTH = 1_044_480
FALLOC_FL_KEEP_SIZE = 1
FALLOC_FL_PUNCH_HOLE = 2
FALLOC_FL_COLLAPSE_RANGE = 8


@pytest.fixture
def paths(shared_directories):
    """An empty file, as a path on each mount."""
    (shared_directories[0] / "file").touch()
    return [directory / "file" for directory in shared_directories]


def allocate_range(descriptor, flags, offset, length):
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.fallocate(descriptor, flags, ctypes.c_int64(offset), ctypes.c_int64(length)) != 0:
        raise OSError(ctypes.get_errno(), "fallocate")


def test_random_writes_and_truncations_match_a_model(paths):
    generator = random.Random(1)
    model = bytearray()
    with open_descriptor(paths[0], os.O_RDWR) as first, \
            open_descriptor(paths[1], os.O_RDWR) as second:
        for _ in range(300):
            writer, reader = generator.sample([first, second], 2)
            offset = generator.randrange(400_000)
            model.extend(bytes(max(0, offset - len(model))))
            if generator.random() < 0.1:
                os.ftruncate(writer, offset)
                del model[offset:]
            else:
                data = generator.randbytes(generator.choice([1, 100, 4097, 70_000]))
                assert os.pwrite(writer, data, offset) == len(data)
                model[offset:offset + len(data)] = data
            assert os.pread(reader, 500_000, 0) == model
            assert os.fstat(reader).st_size == len(model)


def test_large_file_is_read_sequentially_and_copied(paths):
    data = random.Random(2).randbytes(20_000_001)
    paths[0].write_bytes(data)
    with open(paths[1], "rb", buffering=0) as file:
        assert b"".join(iter(lambda: file.read(130_000), b"")) == data
    subprocess.run(["cp", paths[1], paths[1].with_name("copy")], check=True)
    assert paths[0].with_name("copy").read_bytes() == data


def test_concurrent_large_writes_on_one_mount_read_back(shared_directories):
    def generate_contents(index):
        return random.Random(index).randbytes((8 << 20) + 100_000 * index)

    def write_file(index):
        (shared_directories[0] / str(index)).write_bytes(generate_contents(index))

    join_processes(*(start_process(write_file, index) for index in range(6)))
    for index in range(6):
        assert (shared_directories[1] / str(index)).read_bytes() == generate_contents(index)


def test_read_ahead_does_not_hide_a_later_write(paths):
    paths[0].write_bytes(b"a" * 4_000_000)
    with open(paths[1], "rb", buffering=0) as file, \
            open_descriptor(paths[0], os.O_WRONLY) as writer:
        for offset in range(0, 4_000_000, 100_000):
            os.pwrite(writer, b"b", offset)
            assert file.read(100_000) == b"b" + b"a" * 99_999


def test_sparse_file_reads_zeros_and_uses_few_blocks(paths):
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, b"end", 1 << 40)
    with open_descriptor(paths[1], os.O_RDONLY) as descriptor:
        assert os.pread(descriptor, 100, (1 << 40) - 5) == bytes(5) + b"end"
        assert os.fstat(descriptor).st_blocks == 1


def test_appends_from_two_mounts_are_whole_and_ordered_per_writer(paths):
    def append_records(path, writer_index):
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
            for index in range(100):
                os.write(descriptor, b"%d %d %s\n" % (writer_index, index, b"x" * (index * 53)))

    join_processes(*(start_process(append_records, paths[index % 2], index) for index in range(4)))
    next_indexes = [0] * 4
    for line in paths[0].read_bytes().splitlines():
        writer_index, index, padding = line.split(b" ")
        assert int(index) == next_indexes[int(writer_index)]
        assert padding == b"x" * (int(index) * 53)
        next_indexes[int(writer_index)] += 1
    assert next_indexes == [100] * 4


def test_appends_of_the_maximum_atomic_length_are_not_interleaved(paths):
    def append_blocks(path, value):
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
            for _ in range(8):
                os.write(descriptor, bytes([value]) * MAX_ATOMIC_WRITE_LENGTH)

    join_processes(*(start_process(append_blocks, paths[index], index) for index in range(2)))
    with open(paths[0], "rb") as file:
        blocks = list(iter(lambda: file.read(MAX_ATOMIC_WRITE_LENGTH), b""))
    assert [block.count(block[0]) for block in blocks] == [MAX_ATOMIC_WRITE_LENGTH] * 16


def test_open_with_truncation_fences_no_other_handle(paths):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_APPEND) as descriptor:
        os.write(descriptor, b"old contents")
        paths[1].write_bytes(b"new")
        os.write(descriptor, b"er")
    assert paths[1].read_bytes() == b"newer"


def test_fallocate_extends_and_punches_holes(paths):
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        os.write(descriptor, b"0123456789")
        allocate_range(descriptor, FALLOC_FL_KEEP_SIZE, 0, 1000)
        allocate_range(descriptor, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, 2, 3)
        allocate_range(descriptor, 0, 8, 4)
        with expect_errno(errno.EOPNOTSUPP):
            allocate_range(descriptor, FALLOC_FL_COLLAPSE_RANGE, 0, 4096)
    assert paths[1].read_bytes() == b"01" + bytes(3) + b"56789" + bytes(2)


def test_aio_append_is_no_part_of_an_earlier_failed_write(paths):
    with open_descriptor(paths[0], os.O_RDWR | os.O_APPEND) as descriptor:
        paths[1].write_bytes(b"other")
        paths[1].unlink()
        with expect_errno(errno.ESTALE):
            os.write(descriptor, b"first")
        # The next append then starts at the end offset of the failed one.
        assert os.fstat(descriptor).st_size == 5
        with expect_errno(errno.ESTALE):
            system_calls.write_with_aio(descriptor, b"second", 0)


def test_only_writes_fail_after_unlink(paths):
    with open_descriptor(paths[0], os.O_RDWR) as descriptor:
        os.write(descriptor, b"contents")
        paths[1].unlink()
        paths[1].write_bytes(b"other")
        assert os.pread(descriptor, 8, 0) == b"contents"
        with expect_errno(errno.ESTALE):
            os.write(descriptor, b"more")
    assert paths[0].read_bytes() == b"other"


def test_reader_keeps_frozen_contents_after_replacement_by_rename(paths):
    old_contents = random.Random(3).randbytes(1_000_000)
    paths[1].write_bytes(old_contents)
    with open_descriptor(paths[0], os.O_RDWR) as descriptor, \
            mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
        paths[1].with_name("new").write_bytes(b"new")
        paths[1].with_name("new").rename(paths[1])
        assert paths[0].read_bytes() == b"new"
        assert mapping[:] == old_contents
        assert os.pread(descriptor, 2_000_000, 0) == old_contents
        assert os.fstat(descriptor).st_nlink == 0
        with expect_errno(errno.ESTALE):
            os.write(descriptor, b"fenced")


def skip_without_shared_mappings():
    if not has_kernel_version(6, 6):
        pytest.skip("MAP_SHARED with direct I/O needs Linux 6.6")


@pytest.mark.parametrize("flags", [mmap.MAP_PRIVATE, mmap.MAP_SHARED])
def test_new_mapping_sees_the_writes_of_another_mount(paths, flags):
    if flags == mmap.MAP_SHARED:
        skip_without_shared_mappings()
    for value in (b"a", b"b"):
        with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
            os.write(descriptor, value * 300_000)
        with open_descriptor(paths[1], os.O_RDONLY) as descriptor, \
                mmap.mmap(descriptor, 0, flags, mmap.PROT_READ) as mapping:
            assert mapping[:] == value * 300_000


def test_msync_stores_a_shared_mapping_in_place(paths):
    skip_without_shared_mappings()
    paths[0].write_bytes(b"." * 10_000)
    with open_descriptor(paths[0], os.O_RDWR | os.O_APPEND) as descriptor, \
            mmap.mmap(descriptor, 0) as mapping:
        mapping[5000:5003] = b"new"
        mapping.flush()
        assert paths[1].read_bytes() == b"." * 5000 + b"new" + b"." * 4997


def test_program_runs_from_the_mount(shared_directories):
    shutil.copy("/bin/echo", shared_directories[0] / "echo")
    assert subprocess.check_output([shared_directories[1] / "echo", "output"]) == b"output\n"
