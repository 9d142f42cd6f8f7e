"""The Python module, and through it the C++ library."""

import array
import errno
import io
import os
import pickle
import random
import subprocess
import sys
import time
import uuid
import zipfile
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import BUILD_DIRECTORY

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))
import quorumfs  # noqa: E402


@pytest.fixture(scope="module")
def client(shared_cluster):
    return quorumfs.FileSystem(shared_cluster.config_path)


@pytest.fixture(scope="module")
def other_client(shared_cluster):
    return quorumfs.FileSystem(shared_cluster.config_path, {"experiment.use_hedged_reads": False})


@pytest.fixture
def path():
    return f"/python-{uuid.uuid4().hex}"


def test_file_object_behaves_like_a_local_file(client, path, tmp_path):
    generator = random.Random(1)
    with client.open(path, "w+b") as actual, open(tmp_path / "file", "w+b", 0) as expected:
        for _ in range(400):
            size = generator.randrange(3000)
            name, *arguments = generator.choice([
                ("write", generator.randbytes(size)), ("read", size), ("read",), ("readline",),
                ("readline", size % 100), ("readlines",), ("seek", size * 3), ("tell",),
                ("seek", size, os.SEEK_END), ("seek", size, os.SEEK_CUR), ("truncate", size * 4),
            ])
            assert getattr(actual, name)(*arguments) == getattr(expected, name)(*arguments), name


def test_standard_library_reads_and_writes_file_objects(client, other_client, path):
    with client.open(path, "wb") as file, zipfile.ZipFile(file, "w") as archive:
        archive.writestr("values", pickle.dumps(list(range(1000))))
    with other_client.open(path, "rb") as file, zipfile.ZipFile(file) as archive:
        assert pickle.loads(archive.read("values")) == list(range(1000))


def test_text_write_is_visible_without_flush(client, other_client, path):
    with client.open(path, "a") as log:
        log.write("größe 1\n")
        assert other_client.open(path).read() == "größe 1\n"
        log.write("line 2\n")
    assert list(other_client.open(path)) == ["größe 1\n", "line 2\n"]


def test_long_lines_and_typed_buffers(client, path):
    lines = [b"a" * 3_000_000 + b"\n", b"\n", b"last"]
    with client.open(path, "w+b") as file:
        file.writelines(lines)
        file.seek(0)
        assert list(file) == lines
        file.seek(0)
        assert file.write(array.array("I", [1, 2, 3])) == 12
        file.seek(4)
        values = array.array("I", [0, 0])
        assert (file.readinto(values), values.tolist()) == (8, [2, 3])


def test_data_above_the_atomic_limit(client, other_client, path):
    data = random.randbytes(quorumfs.MAX_TRANSFER_BYTES + (5 << 20) + 1)
    with client.open(path, "wb") as file:
        with pytest.raises(OSError) as error:
            file.append(data)
        assert error.value.errno == errno.EFBIG
        assert file.write(data) == len(data)
    assert other_client.open(path, "rb").read() == data
    for length in (quorumfs.MAX_TRANSFER_BYTES, len(data) - 1):
        with other_client.open(path, "rb") as file:
            assert file.read(length) == data[:length]
            assert file.tell() == length


def test_threads_append_at_the_returned_offsets(client, other_client, path):
    files = [client.open(path, "ab"), other_client.open(path, "ab")]
    records = [random.randbytes(100 + index) for index in range(400)]
    with ThreadPoolExecutor(16) as pool:
        offsets = list(pool.map(lambda record: files[len(record) % 2].append(record), records))
    expected = b"".join(record for _, record in sorted(zip(offsets, records)))
    assert client.open(path, "rb").read() == expected


@pytest.mark.parametrize("end_generation", ["unlink", "recreate", "rename"])
def test_write_through_an_old_handle_raises_file_gone(client, other_client, path, end_generation):
    file = client.open(path, "wb")
    file.write(b"old")
    if end_generation == "rename":
        other_client.open(path + ".new", "xb").close()
        other_client.rename(path + ".new", path)
    else:
        getattr(other_client, end_generation)(path)
    with pytest.raises(quorumfs.FileGoneError) as error:
        file.write(b"late")
    assert error.value.errno == errno.ESTALE
    assert not client.exists(path) or client.stat(path).size == 0


def test_truncating_open_keeps_other_handles_valid(client, other_client, path):
    file = client.open(path, "ab")
    file.write(b"old")
    other_client.open(path, "wb").close()
    assert file.append(b"new") == 0


def test_namespace_operations(client, path):
    name = os.fsdecode(b"\xff name")
    client.makedirs(f"{path}/a/b")
    client.open(f"{path}/{name}", "xb", permissions=0o600).write(b"data")
    client.link(f"{path}/{name}", f"{path}/a/hard")
    client.symlink("a/hard", f"{path}/soft")
    client.chmod(f"{path}/soft", 0o640)
    client.rmdir(f"{path}/a/b")
    assert client.listdir(path) == ["a", "soft", name]
    assert client.readlink(f"{path}/soft") == "a/hard"
    status = client.stat(f"{path}/soft")
    assert (status.mode, status.size, status.link_count) == (0o100640, 4, 2)
    assert client.stat(f"{path}/soft", follow_symlinks=False).inode != status.inode
    client.open(f"{path}/soft", "ab").write(b"!")
    assert client.open(f"{path}/{name}", "rb").read() == b"data!"


def test_errors_have_the_builtin_types(client, path):
    client.mkdir(path)
    file = client.open(f"{path}/file", "wb")
    closed_file = client.open(f"{path}/file", "rb")
    closed_file.close()
    for expected_type, call in [
        (FileNotFoundError, lambda: client.open(b"/absent\xff")),
        (FileExistsError, lambda: client.open(f"{path}/file", "x")),
        (FileExistsError, lambda: client.rename(f"{path}/file", path, replace=False)),
        (IsADirectoryError, lambda: client.open(path, "rb")),
        (IsADirectoryError, lambda: client.open(path, "wb")),
        (NotADirectoryError, lambda: client.listdir(f"{path}/file")),
        (FileNotFoundError, lambda: quorumfs.FileSystem("/nonexistent.toml")),
        (OSError, lambda: client.rmdir(path)),
        (OSError, lambda: client.mkdir(f"{path}/nul\0byte")),
        (OSError, lambda: file.pwrite(b"x", -1)),
        (OSError, lambda: file.pwrite(b"x", 2**64 - 1)),
        (OSError, lambda: file.pwrite(b"xyz", 2**64 - 2)),
        (TypeError, lambda: file.write("text")),
        (io.UnsupportedOperation, file.read),
        (ValueError, closed_file.read),
        (ValueError, lambda: client.open(path, "rw")),
    ]:
        with pytest.raises(expected_type):
            call()
    assert client.stat(f"{path}/file").size == 0


def test_forked_child_needs_its_own_client_and_leaves_the_parent_intact(shared_cluster, path):
    program = f"""
import errno, os, sys, quorumfs
file = quorumfs.FileSystem().open({path!r}, "a+b")
if os.fork() == 0:
    try:
        file.write(b"inherited")
    except OSError as error:
        assert error.errno == errno.EBADF
        quorumfs.FileSystem().open({path!r}, "ab").write(b"child ")
    sys.exit()
assert os.wait()[1] == 0
file.write(b"parent")
print(file.pread(100, 0).decode())
"""
    environment = {"PYTHONPATH": BUILD_DIRECTORY / "python",
                   "QUORUMFS_CONFIG": shared_cluster.config_path}
    output = subprocess.check_output([sys.executable, "-c", program], env=environment, timeout=60)
    assert output == b"child parent\n"


def test_write_without_quorum_is_refused_and_releases_the_gil(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    file = quorumfs.FileSystem(cluster.config_path).open("/file", "wb")
    file.write(b"first")
    cluster.pause_nodes([0, 1, 2])
    tick_count = 0
    with ThreadPoolExecutor(1) as pool:
        write = pool.submit(file.write, b"second")
        while not write.done():
            tick_count += 1
            time.sleep(0.01)
    assert isinstance(write.exception(), quorumfs.UnavailableError)
    assert tick_count > 5


def test_append_is_refused_while_no_node_runs(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    log = quorumfs.FileSystem(cluster.config_path).open("/log", "ab")
    for _ in range(100):
        log.write(bytes(8191))
    cluster.kill_nodes(range(14))
    with pytest.raises(quorumfs.UnavailableError):
        log.write(b"refused")
