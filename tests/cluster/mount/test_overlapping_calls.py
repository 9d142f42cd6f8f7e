"""Overlapping calls from two mounts have only results that a serial order explains.

Each test runs rounds for a fixed time, so a loaded machine runs fewer. A round's seed determines
the calls of each process, but not their interleaving. QUORUMFS_FIRST_SEED selects other seeds.
"""

import collections
import contextlib
import errno
import fcntl
import itertools
import mmap
import os
import random
import time
from concurrent.futures import ProcessPoolExecutor

import pytest

from conftest import run_cluster
from mount_support import FORK_CONTEXT, open_descriptor
from test_file_watches import LONG_TIMEOUT_SETTINGS, count_readable_bytes

FIRST_SEED = int(os.environ.get("QUORUMFS_FIRST_SEED", 0))
TEST_SECONDS = 5
PROCESS_COUNT, MAX_CALL_COUNT = 6, 12
# A file has a counter, and then the appended records. Neither contains a zero byte.
COUNTER_LENGTH, RECORD_LENGTH = 8, 100
MAX_FILE_SIZE = COUNTER_LENGTH + PROCESS_COUNT * MAX_CALL_COUNT * RECORD_LENGTH
ENTRY_NAMES = "abc"
START_BARRIER = FORK_CONTEXT.Barrier(PROCESS_COUNT)

Call = collections.namedtuple("Call", "start_time end_time mount_index name arguments result")


@pytest.fixture(scope="module")
def shared_cluster():
    """No call, watch or lock times out in this cluster, even on a loaded machine."""
    # With leases, a process that is descheduled during a lookup can cache an old directory entry.
    settings = LONG_TIMEOUT_SETTINGS | {"metadata.lock_timeout_ms": 120_000,
                                        "client.use_read_leases": False}
    with run_cluster(node_count=14, mount_count=2, settings=settings,
                     arguments=["--mount-options", "hard"]) as cluster:
        yield cluster


@pytest.fixture(params=["ordinary", "buffered"])
def rounds(request, shared_directories):
    """An iterator of a seed and a new directory, as a path on each mount."""
    def generate_rounds():
        end_time = time.monotonic() + TEST_SECONDS
        for seed in itertools.count(FIRST_SEED):
            directories = [directory / str(seed) for directory in shared_directories]
            directories[0].mkdir()
            yield seed, directories
            if time.monotonic() > end_time:
                return

    if request.param == "buffered":
        os.setxattr(shared_directories[0], "quorumfs.buffered", b"1")
    return generate_rounds()


class Worker:
    """Makes the random calls of one process. Subclasses define select_call() and the calls."""

    def __init__(self, seed, index, directories):
        self.index = index
        self.directory = directories[index % 2]
        self.generator = random.Random(f"{seed} {index}")
        self.resources = contextlib.ExitStack()
        self.call_count = MAX_CALL_COUNT

    def run_calls(self):
        calls = []
        with self.resources:
            START_BARRIER.wait(120)
            for call_index in range(self.call_count):
                time.sleep(self.generator.choice([0, 0, 0.002]) * self.generator.random())
                function, *arguments = self.select_call(call_index)
                start_time = time.monotonic_ns()
                try:
                    result = function(*arguments)
                except OSError as error:
                    result = errno.errorcode[error.errno]
                calls.append(Call(start_time, time.monotonic_ns(), self.index % 2,
                                  function.__name__, tuple(arguments), result))
        return calls


def run_worker(worker_class, *arguments):
    return worker_class(*arguments).run_calls()


@pytest.fixture
def run_workers():
    """A function that returns each process's calls. Threads would share their fcntl locks."""
    def run_round(worker_class, seed, directories):
        futures = [executor.submit(run_worker, worker_class, seed, index, directories)
                   for index in range(PROCESS_COUNT)]
        return [future.result() for future in futures]

    with ProcessPoolExecutor(PROCESS_COUNT, FORK_CONTEXT) as executor:
        yield run_round


def format_history(seed, histories):
    calls = sorted(itertools.chain(*histories))
    return "\n".join([f"seed={seed}; times in microseconds", *(
        f"{(call.start_time - calls[0].start_time) // 1000}-"
        f"{(call.end_time - calls[0].start_time) // 1000} mount {call.mount_index}: "
        f"{call.name}{call.arguments} = {call.result!r:.60}" for call in calls)])


@contextlib.contextmanager
def print_history_on_failure(seed, histories):
    try:
        yield
    except Exception:
        print(format_history(seed, histories))
        raise


def encode_counter(value):
    return b"%0*d" % (COUNTER_LENGTH, value)


def encode_record(record_id):
    return b"%0*d\n" % (RECORD_LENGTH - 1, record_id)


class FileWorker(Worker):
    def __init__(self, seed, index, directories):
        super().__init__(seed, index, directories)
        self.path = self.directory / "file"
        self.reader, self.writer, self.appender = (
            self.resources.enter_context(open_descriptor(self.path, flags))
            for flags in (os.O_RDONLY, os.O_RDWR, os.O_WRONLY | os.O_APPEND))
        self.mapping = self.resources.enter_context(mmap.mmap(self.writer, COUNTER_LENGTH))
        increments = [self.increment_by_store] * 3 + [self.increment_by_write]
        appends = [self.append_record, self.append_and_close, self.append_after_unlock]
        reads = [self.read_file, self.read_new_mapping, self.copy_file, self.get_size,
                 self.get_kernel_size, self.get_size_after_lock]
        # With all kinds of calls in each round, one would often repair the effects of another.
        # These are the calls by process index. A single process changes the counter without a lock.
        self.needs_lock, functions = [
            (False, {0: [self.increment_by_store], 1: [self.append_record]}),
            (False, {0: [self.append_after_unlock], 2: [self.get_size_after_lock]}),
            (False, {index: self.generator.sample(appends + reads, 2), 0: increments}),
            (True, {index: self.generator.sample(appends * 2 + reads + increments, 2)}),
        ][seed % 4]
        self.functions = functions.get(index)
        if not self.functions:
            self.call_count = 0

    def select_call(self, call_index):
        function = self.generator.choice(self.functions)
        if function.__name__.startswith("append"):
            return function, self.index * MAX_CALL_COUNT + call_index
        return (function,)

    @contextlib.contextmanager
    def lock_counter(self):
        if self.needs_lock:
            fcntl.lockf(self.writer, fcntl.LOCK_EX, COUNTER_LENGTH)
        try:
            yield
        finally:
            if self.needs_lock:
                fcntl.lockf(self.writer, fcntl.LOCK_UN, COUNTER_LENGTH)

    def append_record(self, record_id):
        """Each append returns the kernel's size after its acknowledgement."""
        assert os.write(self.appender, encode_record(record_id)) == RECORD_LENGTH
        os.fsync(self.appender)
        return self.get_kernel_size()

    def append_after_unlock(self, record_id):
        fcntl.flock(self.appender, fcntl.LOCK_EX)
        time.sleep(0.005)
        fcntl.flock(self.appender, fcntl.LOCK_UN)
        return self.append_record(record_id)

    def append_and_close(self, record_id):
        with open_descriptor(self.path, os.O_WRONLY | os.O_APPEND) as descriptor:
            assert os.write(descriptor, encode_record(record_id)) == RECORD_LENGTH
        return self.get_kernel_size()

    def increment_by_store(self):
        with self.lock_counter():
            value = int(self.mapping[:]) + 1
            self.mapping[:] = encode_counter(value)
            self.mapping.flush()
        return value

    def increment_by_write(self):
        with self.lock_counter():
            value = int(os.pread(self.writer, COUNTER_LENGTH, 0)) + 1
            assert os.pwrite(self.writer, encode_counter(value), 0) == COUNTER_LENGTH
            os.fsync(self.writer)
        return value

    def read_file(self):
        return os.pread(self.reader, MAX_FILE_SIZE + 1, 0)

    def read_new_mapping(self):
        with mmap.mmap(self.reader, 0, prot=mmap.PROT_READ) as mapping:
            return mapping[:]

    def copy_file(self):
        path = self.directory / f"copy{self.index}"
        with open_descriptor(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) as target:
            offset = 0
            while length := os.copy_file_range(self.reader, target, MAX_FILE_SIZE, offset, offset):
                offset += length
        return path.read_bytes()

    def get_size(self):
        return os.lseek(self.reader, 0, os.SEEK_END)

    def get_kernel_size(self):
        return count_readable_bytes(self.writer)

    def get_size_after_lock(self):
        fcntl.flock(self.reader, fcntl.LOCK_SH)
        fcntl.flock(self.reader, fcntl.LOCK_UN)
        return self.get_kernel_size()


def check_file_history(calls, contents):
    """`contents` is the final data, which gives the order of the appends."""
    assert [call for call in calls if isinstance(call.result, str)] == []
    appends = [call for call in calls if call.name.startswith("append")]
    records = [contents[offset:offset + RECORD_LENGTH]
               for offset in range(COUNTER_LENGTH, len(contents), RECORD_LENGTH)]
    assert sorted(records) == sorted(encode_record(*call.arguments) for call in appends)
    appends.sort(key=lambda call: records.index(encode_record(*call.arguments)))
    increments = sorted((call for call in calls if call.name.startswith("increment")),
                        key=lambda call: call.result)
    assert [call.result for call in increments] == list(range(1, len(increments) + 1))
    assert contents[:COUNTER_LENGTH] == encode_counter(len(increments))
    for changes in (appends, increments):
        for earlier, later in itertools.combinations(changes, 2):
            assert earlier.start_time <= later.end_time, (earlier, later)

    def check_visible_count(call, changes, count):
        assert count <= len(changes), call
        assert all(change.start_time <= call.end_time for change in changes[:count]), call
        assert all(change.end_time >= call.start_time for change in changes[count:]), call

    for call in calls:
        if call in increments:
            continue
        size = len(call.result) if isinstance(call.result, bytes) else call.result
        record_count, remainder = divmod(size - COUNTER_LENGTH, RECORD_LENGTH)
        assert remainder == 0 and call not in appends[record_count:], call
        check_visible_count(call, appends, record_count)
        if isinstance(call.result, bytes):
            assert call.result[COUNTER_LENGTH:] == contents[COUNTER_LENGTH:size], call
        # A store is not atomic, so another process can read or write a part of it.
        if isinstance(call.result, bytes) and not any(
                change.name == "increment_by_store" and change.start_time <= call.end_time
                and change.end_time >= call.start_time for change in increments):
            check_visible_count(call, increments, int(call.result[:COUNTER_LENGTH]))


def test_calls_on_one_file_have_a_serial_order(rounds, run_workers):
    for seed, directories in rounds:
        (directories[0] / "file").write_bytes(encode_counter(0))
        histories = run_workers(FileWorker, seed, directories)
        with print_history_on_failure(seed, histories):
            for directory in directories:
                check_file_history([*itertools.chain(*histories)],
                                   (directory / "file").read_bytes())


class EntryWorker(Worker):
    def __init__(self, seed, index, directories):
        super().__init__(seed, index, directories)
        # In short rounds, fewer inodes are removed before the final check.
        self.call_count = [1, 1, 2, 1, 1, MAX_CALL_COUNT][seed % 6]
        # The kernel then keeps its state of these inodes.
        for name in ENTRY_NAMES:
            self.open_entry(name)

    def rename_entry(self, name, target_name):
        os.rename(self.directory / name, self.directory / target_name)

    def get_inode_number(self, name):
        return (self.directory / name).stat().st_ino

    def open_entry(self, name, flags=0):
        """Return the inode number. The descriptor stays open until the process's last call."""
        return os.fstat(self.resources.enter_context(
            open_descriptor(self.directory / name, os.O_RDONLY | flags))).st_ino


class FileEntryWorker(EntryWorker):
    def select_call(self, call_index):
        name, target_name = self.generator.sample(ENTRY_NAMES, 2)
        return self.generator.choice([
            *[(self.create_file, name), (self.rename_entry, name, target_name),
              (self.link_file, name, target_name)] * 3,
            (self.remove_file, name), (self.open_entry, name), (self.get_inode_number, name),
        ])

    def create_file(self, name):
        return self.open_entry(name, os.O_CREAT | os.O_EXCL)

    def link_file(self, name, target_name):
        os.link(self.directory / name, self.directory / target_name)

    def remove_file(self, name):
        os.unlink(self.directory / name)


class SubdirectoryWorker(EntryWorker):
    def select_call(self, call_index):
        name, target_name = self.generator.sample(ENTRY_NAMES, 2)
        return self.generator.choice([
            *[(self.rename_entry, name, target_name)] * 5, *[(self.replace_directory, name)] * 2,
            (self.remove_directory, name), (self.get_inode_number, name),
        ])

    def replace_directory(self, name):
        temporary_name = f"temporary{self.index}"
        (self.directory / temporary_name).mkdir()
        inode_number = self.open_entry(temporary_name)
        self.rename_entry(temporary_name, name)
        return inode_number

    def remove_directory(self, name):
        os.rmdir(self.directory / name)


def apply_call(call, entries, source_inode):
    """Return the expected result, and change `entries`, which maps names to inode numbers."""
    name, target_name = call.arguments[0], call.arguments[-1]
    if call.name == "create_file" and name in entries:
        return "EEXIST"
    if call.name in ("create_file", "replace_directory"):
        entries[name] = call.result if isinstance(call.result, int) else 0
    if call.name == "link_file":
        if target_name in entries:
            return "EEXIST"
        if source_inode not in entries.values():
            return "ENOENT"
        entries[target_name] = source_inode
    elif name not in entries:
        return "ENOENT"
    elif call.name.startswith("remove"):
        del entries[name]
    elif call.name != "rename_entry":
        return entries[name]
    elif entries.get(target_name) != entries[name]:
        entries[target_name] = entries.pop(name)
    return None


def find_final_entries(initial_entries, histories):
    """Return the final entries of all serial orders that explain the results.

    As on a local file system, `link` has two steps: it resolves the source, and then links that
    inode. A state has the entries, and each process's next call index and resolved inode.
    """
    initial_state = (frozenset(initial_entries.items()), ((0, None),) * len(histories))
    pending_states, visited_states, final_entries = [initial_state], {initial_state}, []
    while pending_states:
        old_entries, positions = pending_states.pop()
        next_calls = {index: calls[positions[index][0]] for index, calls in enumerate(histories)
                      if positions[index][0] < len(calls)}
        if not next_calls:
            final_entries.append(dict(old_entries))
        for index, call in next_calls.items():
            if any(other.end_time < call.start_time for other in next_calls.values()):
                continue
            entries, (call_index, source_inode) = dict(old_entries), positions[index]
            position = (call_index + 1, None)
            if call.name == "link_file" and source_inode is None:
                if call.arguments[0] in entries:
                    position = (call_index, entries[call.arguments[0]])
                elif call.result != "ENOENT":
                    continue
            elif apply_call(call, entries, source_inode) != call.result:
                continue
            state = (frozenset(entries.items()),
                     (*positions[:index], position, *positions[index + 1:]))
            if state not in visited_states:
                visited_states.add(state)
                pending_states.append(state)
    return final_entries


def read_entries(directory):
    return {path.name: path.stat().st_ino for path in directory.iterdir()}


@pytest.mark.parametrize("worker_class", [FileEntryWorker, SubdirectoryWorker])
def test_calls_on_one_directory_have_a_serial_order(rounds, run_workers, worker_class):
    for seed, directories in rounds:
        for name in ENTRY_NAMES:
            path = directories[0] / name
            path.touch() if worker_class is FileEntryWorker else path.mkdir()
        initial_entries = read_entries(directories[0])
        histories = run_workers(worker_class, seed, directories)
        with print_history_on_failure(seed, histories):
            final_entries = find_final_entries(initial_entries, histories)
            assert final_entries, "no serial order explains the results"
            for directory in directories:
                entries = read_entries(directory)
                assert entries in final_entries
                for name, inode_number in entries.items():
                    path = directory / name
                    if worker_class is FileEntryWorker:
                        assert path.stat().st_nlink == [*entries.values()].count(inode_number)
                    else:
                        # This fails if the kernel has marked the directory as deleted.
                        (path / "file").touch()
                        assert os.listdir(path) == ["file"]
