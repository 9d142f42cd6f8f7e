"""Mounts on the mount's directories, and bind mounts of its files, as containers have them."""

import contextlib
import errno
import os
import time

from local_cluster import wait_until
from mount_support import add_mount, expect_errno, open_descriptor, run_container
from test_kernel_attributes import requires_root

pytestmark = requires_root


def test_nested_mount_survives_a_failed_lookup(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0,
                            settings={"client.operation_timeout_ms": 6000})
    # The root's cached attributes let the call get as far as the lookup, which mkdir always sends.
    with add_mount(cluster, "-o", "attribute_timeout_ms=600000") as (root, _):
        (root / "show/scratch").mkdir(parents=True)
        marker_path = root / "show/scratch/marker"
        with run_container(root, f"mount -t tmpfs tmpfs {marker_path.parent}") as run_script:
            run_script(f"echo local >{marker_path}")
            cluster.pause_nodes(range(14))
            with expect_errno(errno.EIO, errno.ENOMEM):
                (root / "show").mkdir()
            cluster.resume_nodes(range(14))
            assert run_script(f"cat {marker_path}") == "local"


def is_file_reclaimed(descriptor):
    with contextlib.suppress(OSError):
        os.fstat(descriptor)
        return False
    return True


def test_bind_mounted_file_keeps_its_contents_until_it_is_unmounted(shared_directories, tmp_path):
    local, remote = shared_directories
    sources = {name: local / name for name in ("unnoticed", "noticed", "local", "unbound")}
    for name, source in sources.items():
        source.write_text("old")
        (tmp_path / name).touch()
    bound_names = list(sources)[:-1]
    script = "; ".join(f"mount --bind {sources[name]} {tmp_path / name}" for name in bound_names)
    with open_descriptor(local / "unbound", os.O_PATH) as unbound, \
            open_descriptor(local / "noticed", os.O_PATH) as bound:
        with run_container(local.parent, script) as run_script:
            for name in sources:
                directory = local if name == "local" else remote
                (directory / "next").write_text("new")
                (directory / "next").rename(directory / name)
            assert (local / "noticed").read_text() == "new"
            wait_until(lambda: is_file_reclaimed(unbound))
            time.sleep(1)
            assert [run_script(f"cat {tmp_path / name}") for name in bound_names] == ["old"] * 3
        wait_until(lambda: is_file_reclaimed(bound))


def test_bind_mounted_file_with_another_name_keeps_its_contents(shared_directories, tmp_path):
    local, remote = shared_directories
    for name in ("bound", "unbound"):
        (local / name).write_text("old")
    os.link(remote / "bound", remote / "link")
    (tmp_path / "target").touch()
    script = f"mount --bind {local / 'bound'} {tmp_path / 'target'}; test -e {local / 'link'}"
    with open_descriptor(local / "unbound", os.O_PATH) as unbound, \
            run_container(local.parent, script) as run_script:
        for name in ("bound", "link", "unbound"):
            (remote / name).unlink()
        wait_until(lambda: is_file_reclaimed(unbound))
        time.sleep(1)
        assert run_script(f"cat {tmp_path / 'target'}") == "old"


def test_truncating_open_reaches_a_new_mount_on_a_frozen_file(shared_directories, tmp_path):
    local, remote = shared_directories
    os.setxattr(local, "quorumfs.write_once", b"1")
    # A poll of the mount tables could precede the open of one frame.
    for name in ("first", "second", "third"):
        (local / name).write_text("frame")
        wait_until(lambda: os.getxattr(local / name, "quorumfs.frozen") == b"1")
        (tmp_path / name).touch()
        script = f"mount --bind {tmp_path / name} {local / name}; printf new >{local / name}"
        with run_container(local.parent, script):
            assert ((remote / name).read_text(), (tmp_path / name).read_text()) == ("frame", "new")
