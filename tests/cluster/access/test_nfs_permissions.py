"""An NFS gateway grants nothing that a mount refuses."""

import ctypes
import errno
import os
import stat
import subprocess
import uuid

import pytest

from mount_support import expect_errno, open_descriptor, run_as_user
from nfs_support import REQUIRES_GANESHA, add_gateway

pytestmark = REQUIRES_GANESHA

OWNER_ID, NAMED_ID, MEMBER_ID, OTHER_ID = 5001, 5002, 5003, 5004
OWNING_GID, NAMED_GID = 6000, 6001


@pytest.fixture(scope="module", params=["hard,device_minor={}", "hard"])
def gateway(request, shared_cluster, tmp_path_factory):
    with add_gateway(shared_cluster, tmp_path_factory.mktemp("nfs"), request.param) as gateway:
        yield gateway


@pytest.fixture
def directory(shared_directories):
    shared_directories[0].chmod(0o755)
    return shared_directories[0]


def set_permissions(path, mode, acl):
    os.chown(path, OWNER_ID, OWNING_GID)
    path.chmod(mode)
    if acl:
        subprocess.run(["setfacl", "-m", acl, path], check=True)


@pytest.mark.parametrize("version", [3, 4])
@pytest.mark.parametrize("mode, acl, denied_user, permitted_user", [
    (0o600, f"u:{NAMED_ID}:rw", (MEMBER_ID, OWNING_GID), (OWNER_ID, OWNER_ID)),
    (0o666, f"u:{NAMED_ID}:-", (NAMED_ID, NAMED_ID), (OWNER_ID, OWNER_ID)),
    (0o666, f"u:{NAMED_ID}:-", (NAMED_ID, OWNING_GID), (OWNER_ID, OWNER_ID)),
    (0o666, f"g:{NAMED_GID}:-", (OTHER_ID, NAMED_GID), (MEMBER_ID, OWNING_GID)),
    (0o644, f"u:{NAMED_ID}:rw,m::x", (NAMED_ID, NAMED_ID), (OWNER_ID, OWNER_ID)),
    (0o751, "", (OTHER_ID, OTHER_ID), (MEMBER_ID, OWNING_GID)),
], ids=["mask", "named user", "named member", "named group", "masked user", "execute only"])
def test_user_without_permission_cannot_use_a_file(
    gateway, directory, version, mode, acl, denied_user, permitted_user
):
    (directory / "file").write_bytes(b"original")
    set_permissions(directory / "file", mode, acl)
    path = f"/{directory.name}/file"
    permitted, denied = (gateway.connect_client(*user, version)
                         for user in (permitted_user, denied_user))
    assert permitted.read_file(path) == b"original"
    with expect_errno(errno.EACCES):
        denied.read_file(path)
    with expect_errno(errno.EACCES):
        denied.write_bytes(denied.open_file(path, os.O_WRONLY), 0, b"replaced")
    assert (directory / "file").read_bytes() == b"original"


def test_user_without_permission_cannot_use_a_directory(gateway, directory):
    (directory / "file").write_bytes(b"contents")
    set_permissions(directory, 0o700, f"u:{NAMED_ID}:rwx")
    assert gateway.connect_client(OWNER_ID).list_directory(f"/{directory.name}") == {"file"}
    member = gateway.connect_client(MEMBER_ID, OWNING_GID)
    with expect_errno(errno.EACCES):
        member.list_directory(f"/{directory.name}")
    with expect_errno(errno.EACCES):
        member.read_file(f"/{directory.name}/file")


def test_snapshot_keeps_its_acls_and_ancestors(gateway, shared_cluster):
    volume = f"/{uuid.uuid4().hex}"
    shared_cluster.run_command("volume", "create", volume)
    root = shared_cluster.mounts[0] / volume[1:]
    (root / "private/shot").mkdir(parents=True)
    (root / "private").chmod(0o700)
    for name in ("private/shot/file", "contract"):
        (root / name).write_bytes(b"contents")
    set_permissions(root / "contract", 0o600, f"u:{NAMED_ID}:r")
    shared_cluster.run_command("snapshot", "create", volume, "private")
    (root / "private/shot").rename(root / "shot")
    shared_cluster.run_command("snapshot", "create", volume, "public")
    client = gateway.connect_client(MEMBER_ID, OWNING_GID)
    assert client.list_directory(f"{volume}/shot/.snapshots") == {"private", "public"}
    assert client.read_file(f"{volume}/shot/.snapshots/public/file") == b"contents"
    for path in ("shot/.snapshots/private/file", ".snapshots/public/contract"):
        with expect_errno(errno.EACCES):
            client.read_file(f"{volume}/{path}")


def test_truncation_clears_set_id_bits(gateway, directory):
    (directory / "file").write_bytes(b"program")
    set_permissions(directory / "file", 0o6777, "")
    gateway.connect_client(OTHER_ID).call_function(
        "truncate", f"/{directory.name}/file".encode(), ctypes.c_uint64(1))
    assert stat.S_IMODE((directory / "file").stat().st_mode) == 0o777


def test_removal_of_set_id_bits_keeps_the_mask(gateway, directory):
    (directory / "file").write_bytes(b"program")
    set_permissions(directory / "file", 0o4640, f"u:{NAMED_ID}:rw")

    def allocate_range():
        with open_descriptor(gateway.mount_point / directory.name / "file", os.O_RDWR) as file:
            os.posix_fallocate(file, 0, 100)

    run_as_user(NAMED_ID, allocate_range)
    assert stat.S_IMODE((directory / "file").stat().st_mode) == 0o660


@pytest.mark.parametrize("create, mode", [(os.mkdir, 0o2700), (os.mknod, 0o4700)])
def test_chmod_that_removes_a_set_id_bit_sets_the_mask(gateway, directory, create, mode):
    create(directory / "entry")
    set_permissions(directory / "entry", mode, f"u:{NAMED_ID}:rwx")
    gateway.connect_client(OWNER_ID).call_function(
        "chmod", f"/{directory.name}/entry".encode(), 0o700)
    assert stat.S_IMODE((directory / "entry").stat().st_mode) == 0o700
