"""Files that are deleted, replaced or recreated while they are open."""

import errno
import mmap
import os
import sys

import pytest

from local_cluster import BUILD_DIRECTORY
from mount_support import expect_errno, open_descriptor

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))
import quorumfs  # noqa: E402

FILE_BYTES = 1 << 20


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=14, settings={"client.read_cache_bytes": 0})


def test_readers_keep_the_contents_until_they_close(cluster):
    writer, reader = (quorumfs.FileSystem(cluster.config_path) for _ in range(2))
    contents = {
        f"{interface}.{method}": os.urandom(FILE_BYTES)
        for interface in ("descriptor", "mapping", "library")
        for method in ("unlink", "rename", "recreate")
    }
    open_files = {}
    for name, data in contents.items():
        with writer.open(f"/{name}", "xb") as file:
            file.write(data)
        if name.startswith("descriptor"):
            open_files[name] = open(cluster.mounts[0] / name, "r+b", buffering=0)
        elif name.startswith("mapping"):
            with open_descriptor(cluster.mounts[0] / name, os.O_RDONLY) as descriptor:
                open_files[name] = mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY)
        else:
            open_files[name] = reader.open(f"/{name}", "r+b")
        if name.endswith("unlink"):
            writer.unlink(f"/{name}")
        elif name.endswith("rename"):
            writer.open("/new", "xb").close()
            writer.rename("/new", f"/{name}")
        else:
            writer.recreate(f"/{name}").close()

    cluster.run_command("gc", "run")
    assert cluster.get_report("fsck")["extent_bytes"] == len(contents) * FILE_BYTES
    for name, file in open_files.items():
        with file:
            assert file.read() == contents[name], name
            if not name.startswith("mapping"):
                with expect_errno(errno.ESTALE):
                    file.write(b"late")
    cluster.run_command("gc", "run")
    assert cluster.get_report("fsck")["extent_bytes"] == 0
