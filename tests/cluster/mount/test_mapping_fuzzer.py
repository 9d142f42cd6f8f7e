"""Random operations of several processes on disjoint records of one mapped file.

The records share pages. Each has one owner, so its expected contents are always known.
"""

import fcntl
import mmap
import os
import random

import pytest

from mount_support import join_processes, open_descriptor, start_process
from test_mappings_beside_calls import clear_range, start_page_writes
from test_page_writes import FALLOC_FL_KEEP_SIZE, pytestmark  # noqa: F401

FALLOC_FL_ZERO_RANGE = 16
PROCESS_COUNT = 4
# Few values, so that a store often restores earlier bytes.
BYTE_VALUES = b"abc"
OPERATION_NAMES = (
    "store_bytes", "store_bytes", "store_and_unmap", "write_bytes", "punch_hole", "zero_range",
    "copy_bytes", "truncate_and_extend", "flush_mapping", "start_writeback", "toggle_lock",
    "verify_read", "verify_mapping",
)


class RecordFuzzer:
    """Each operation takes a range of file offsets within the record."""

    def __init__(self, descriptor, mapping, source, begin, end, seed):
        self.descriptor, self.mapping, self.source = descriptor, mapping, source
        self.begin, self.end = begin, end
        self.generator = random.Random(seed)
        self.expected = bytearray(end)
        self.is_locked = False
        self.history = []

    def run_operations(self, operation_names, operation_count):
        for _ in range(operation_count):
            begin, end = self.begin, self.end
            if self.generator.random() < 0.5:
                begin, end = sorted(self.generator.sample(range(begin, end + 1), 2))
            name = self.generator.choice(operation_names)
            self.history.append((name, begin, end))
            getattr(self, name)(begin, end)

    def generate_data(self, begin, end):
        self.expected[begin:end] = bytes([self.generator.choice(BYTE_VALUES)]) * (end - begin)
        return self.expected[begin:end]

    def store_bytes(self, begin, end):
        self.mapping[begin:end] = self.generate_data(begin, end)

    def store_and_unmap(self, begin, end):
        with mmap.mmap(self.descriptor, end) as mapping:
            mapping[begin:end] = self.generate_data(begin, end)

    def write_bytes(self, begin, end):
        assert os.pwrite(self.descriptor, self.generate_data(begin, end), begin) == end - begin

    def punch_hole(self, begin, end):
        clear_range(self.descriptor, begin, end - begin)
        self.expected[begin:end] = bytes(end - begin)

    def zero_range(self, begin, end):
        mode = FALLOC_FL_ZERO_RANGE | self.generator.choice([0, FALLOC_FL_KEEP_SIZE])
        clear_range(self.descriptor, begin, end - begin, mode)
        self.expected[begin:end] = bytes(end - begin)

    def copy_bytes(self, begin, end):
        length = os.pwrite(self.source, self.generate_data(begin, end), 0)
        assert os.copy_file_range(self.source, self.descriptor, length, 0, begin) == end - begin

    def truncate_and_extend(self, begin, _):
        os.ftruncate(self.descriptor, begin)
        os.ftruncate(self.descriptor, self.end)
        self.expected[begin:] = bytes(self.end - begin)

    def flush_mapping(self, *_):
        self.mapping.flush()

    def start_writeback(self, *_):
        start_page_writes(self.descriptor)

    def toggle_lock(self, *_):
        self.is_locked = not self.is_locked
        fcntl.lockf(self.descriptor, fcntl.LOCK_EX if self.is_locked else fcntl.LOCK_UN,
                    self.end - self.begin, self.begin)

    def verify_read(self, begin, end):
        self.verify_data(os.pread(self.descriptor, end - begin, begin), begin, end)

    def verify_mapping(self, begin, end):
        self.verify_data(self.mapping[begin:end], begin, end)

    def verify_data(self, actual, begin, end):
        assert len(actual) == end - begin
        offsets = [offset for offset, value in enumerate(actual, begin)
                   if value != self.expected[offset]]
        if offsets:
            raise AssertionError(
                f"offsets {offsets[0]} to {offsets[-1]}: expected {self.expected[offsets[0]]}, "
                f"actual {actual[offsets[0] - begin]}, after {self.history[-8:]}")


def fuzz_file(paths, mount_count, seed, operation_names, operation_count):
    def fuzz_record(index):
        local_path, remote_path = paths[index % mount_count], paths[1 - index % mount_count]
        begin, end = boundaries[index:index + 2]
        with open_descriptor(local_path, os.O_RDWR) as descriptor, \
                mmap.mmap(descriptor, end) as mapping, \
                open_descriptor(f"{local_path}.{index}", os.O_RDWR | os.O_CREAT) as source:
            fuzzer = RecordFuzzer(descriptor, mapping, source, begin, end, f"{seed}.{index}")
            if mount_count > 1:
                fuzzer.toggle_lock()
            # A truncation changes only the last record.
            fuzzer.run_operations([name for name in operation_names if end == boundaries[-1]
                                   or name != "truncate_and_extend"], operation_count)
            mapping.flush()
            fuzzer.verify_data(remote_path.read_bytes()[begin:end], begin, end)

    generator, boundaries = random.Random(seed), [0]
    for _ in range(PROCESS_COUNT):
        max_length = generator.choice([500, 3 * mmap.PAGESIZE])
        boundaries.append(boundaries[-1] + generator.randint(1, max_length))
    paths[0].write_bytes(bytes(boundaries[-1]))
    processes = [start_process(fuzz_record, index) for index in range(PROCESS_COUNT)]
    join_processes(*processes, timeout=120)


@pytest.mark.parametrize("seed", range(3))
def test_random_operations_keep_the_records_of_a_mapped_file(shared_directories, seed):
    paths = [directory / "file" for directory in shared_directories]
    fuzz_file(paths, 1, seed, OPERATION_NAMES, 100)


@pytest.mark.parametrize("seed, operation", enumerate(["start_writeback", "truncate_and_extend"]))
def test_unlocks_during_page_writes_cause_no_conflict(shared_directories, seed, operation):
    paths = [directory / "file" for directory in shared_directories]
    fuzz_file(paths, 1, seed, ("store_bytes", "store_bytes", operation, "toggle_lock"), 400)


@pytest.mark.parametrize("seed", range(2))
def test_random_operations_on_locked_records_of_two_mounts_never_conflict(shared_directories, seed):
    # Closing a mapping closes a descriptor, which releases the lock.
    names = [name for name in OPERATION_NAMES if name not in ("toggle_lock", "store_and_unmap")]
    fuzz_file([directory / "file" for directory in shared_directories], 2, seed, names, 100)
