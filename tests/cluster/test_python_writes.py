"""A write of the Python module applies once, under signals, threads and faults."""

import contextlib
import io
import random
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from administration import start_cluster_with_metadata_nodes
from library_support import quorumfs, run_python_program
from local_cluster import wait_until


@pytest.fixture
def path():
    return f"/python-{uuid.uuid4().hex}"


def test_signal_does_not_repeat_a_text_append(shared_cluster, path):
    program = """
import contextlib, itertools, signal, sys, quorumfs
client, indexes = quorumfs.FileSystem(), itertools.count()
signal.signal(signal.SIGALRM, signal.default_int_handler)
for _ in range(20):
    with contextlib.suppress(KeyboardInterrupt), client.open(sys.argv[1], "a") as log:
        log.write(f"{next(indexes)} ")
        signal.setitimer(signal.ITIMER_REAL, 0.02)
        for index in indexes:
            log.write(f"{index} ")
print(client.open(sys.argv[1]).read())
"""
    records = run_python_program(shared_cluster, program, path).split()
    assert len(records) == len(set(records)) >= 20


def test_signal_does_not_repeat_a_buffered_append(shared_cluster, path):
    program = """
import contextlib, io, itertools, signal, sys, quorumfs
client, indexes = quorumfs.FileSystem(), itertools.count()
signal.signal(signal.SIGALRM, signal.default_int_handler)
for _ in range(20):
    with contextlib.suppress(KeyboardInterrupt):
        with io.BufferedWriter(client.open(sys.argv[1], "ab")) as log:
            signal.setitimer(signal.ITIMER_REAL, 0.02)
            for index in indexes:
                log.write(b"%099d " % index)
print(client.open(sys.argv[1]).read())
"""
    records = run_python_program(shared_cluster, program, path).split()
    assert len(records) == len(set(records)) > 0


@pytest.mark.parametrize("mode", ["w", "wb"])
def test_threads_share_the_position_of_a_file(shared_cluster, path, mode):
    client = quorumfs.FileSystem(shared_cluster.config_path)
    lines = [f"{index:04}\n" for index in range(200)]
    with client.open(path, mode) as file, ThreadPoolExecutor(4) as pool:
        list(pool.map(file.write, lines if mode == "w" else map(str.encode, lines)))
    with client.open(path, "rb") as file, ThreadPoolExecutor(4) as pool:
        assert sorted(pool.map(lambda _: file.readline().decode(), lines)) == lines


def test_partly_applied_write_is_not_reported_as_refused(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    file = quorumfs.FileSystem(cluster.config_path).open("/cache", "w+b")
    data = random.randbytes(1 << 20) * 1024
    with ThreadPoolExecutor(1) as pool:
        write = pool.submit(file.write, data)
        wait_until(lambda: file.stat().size > 0)
        cluster.kill_nodes([11, 12, 13])
    error = write.exception()
    assert isinstance(error, quorumfs.PartialWriteError)
    assert file.tell() == error.written_bytes > 0
    assert file.pread(100, error.written_bytes - 100) == data[-100:]
    assert "outcome_unknown" in str(error) or file.stat().size == error.written_bytes

    # A block with an unknown outcome has at most 16 MiB.
    expected_contents = data[:error.written_bytes + (16 << 20)]

    def try_remaining_writes():
        with contextlib.suppress(quorumfs.UnavailableError, quorumfs.OutcomeUnknownError):
            while block := expected_contents[file.tell():file.tell() + (1 << 20)]:
                file.write(block)
            return True

    cluster.start()
    wait_until(try_remaining_writes)
    file.seek(0)
    has_expected_contents = file.read() == expected_contents
    assert has_expected_contents


def test_empty_append_returns_the_size(shared_cluster, path):
    with quorumfs.FileSystem(shared_cluster.config_path).open(path, "ab") as file:
        assert [file.append(data) for data in (b"first", b"", b"second")] == [0, 5, 5]


@pytest.mark.parametrize("method_name", ["unlink", "recreate"])
def test_empty_append_to_a_deleted_file_is_fenced(shared_cluster, path, method_name):
    with quorumfs.FileSystem(shared_cluster.config_path).open(path, "ab") as file:
        file.append(b"first")
        getattr(quorumfs.FileSystem(shared_cluster.config_path), method_name)(path)
        with pytest.raises(quorumfs.FileGoneError):
            file.append(b"")


def test_buffered_writer_does_not_repeat_an_append_with_an_unknown_outcome(start_cluster):
    cluster = start_cluster_with_metadata_nodes(start_cluster, dead_timeout_ms=3_600_000)
    client = quorumfs.FileSystem(cluster.config_path)
    file = client.open("/log", "a+b")
    log = io.BufferedWriter(file)
    file.write(b"first ")
    log.write(b"second ")
    text_client = quorumfs.FileSystem(cluster.config_path)
    text_log = text_client.open("/text", "a")
    text_log.write("first ")
    cluster.pause_nodes(range(14, 23))
    with ThreadPoolExecutor(1) as pool:
        text_write = pool.submit(text_log.write, "second ")
        with pytest.raises(quorumfs.OutcomeUnknownError):
            log.flush()
    assert isinstance(text_write.exception(),
                      (quorumfs.OutcomeUnknownError, quorumfs.UnavailableError))
    cluster.resume_nodes(range(14, 23))
    settled_contents = file.pread(100, 0)

    def try_unbuffered_write():
        with contextlib.suppress(quorumfs.UnavailableError):
            return file.write(b"third ")

    wait_until(try_unbuffered_write)
    with pytest.raises(quorumfs.OutcomeUnknownError):
        log.close()
    assert client.open("/log", "rb").read() == settled_contents + b"third "
    settled_text = text_client.open("/text").read()
    text_log.close()
    assert text_client.open("/text").read() == settled_text
    assert {settled_contents.decode(), settled_text} <= {"first ", "first second "}
