"""POSIX ACLs on two mounts. A local file system is the oracle."""

import contextlib
import errno
import os
import random
import stat
import struct
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from known_issue import KnownIssue, check_known_issue
from mount_support import FORK_CONTEXT, expect_errno, join_processes, open_descriptor, start_process

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
OWNER_TAG, USER_TAG, OWNING_GROUP_TAG, GROUP_TAG, MASK_TAG, OTHER_TAG = 1, 2, 4, 8, 16, 32
UNDEFINED_ID = 0xFFFFFFFF
# The first is the primary group.
GROUPS_BY_UID = {1001: [2001], 1002: [2002, 2001], 1003: [2003], 0: [0]}
USER_IDS, GROUP_IDS = [1001, 1002, 1003], [2001, 2002, 2003]
SEEDS = range(int(os.environ.get("QUORUMFS_SEED_COUNT", "2")))


@pytest.fixture
def local_directory():
    with tempfile.TemporaryDirectory(prefix="quorumfs-acl-") as directory:
        os.chmod(directory, 0o755)
        yield Path(directory)


def encode_acl(entries):
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def make_acl(user_permissions, user_ids=(1001,), other_permissions=0):
    return encode_acl([
        (OWNER_TAG, 7, UNDEFINED_ID), *((USER_TAG, user_permissions, uid) for uid in user_ids),
        (OWNING_GROUP_TAG, 0, UNDEFINED_ID), (MASK_TAG, 7, UNDEFINED_ID),
        (OTHER_TAG, other_permissions, UNDEFINED_ID)])


def draw_acl(generator):
    keys = [(USER_TAG, uid) for uid in USER_IDS if generator.random() < 0.3]
    keys += [(GROUP_TAG, gid) for gid in GROUP_IDS if generator.random() < 0.3]
    if keys or generator.random() < 0.3:
        keys.append((MASK_TAG, UNDEFINED_ID))
    keys += [(tag, UNDEFINED_ID) for tag in (OWNER_TAG, OWNING_GROUP_TAG, OTHER_TAG)]
    return encode_acl((tag, generator.choice([7, generator.randrange(8)]), entry_id)
                      for tag, entry_id in sorted(keys))


def switch_user(uid):
    os.setgroups(GROUPS_BY_UID[uid])
    os.setgid(GROUPS_BY_UID[uid][0])
    os.setuid(uid)


def call_as_user(uid, directory, function):
    """Return the result of function(), or the name of its errno, from a process in directory."""
    receiver, sender = FORK_CONTEXT.Pipe(duplex=False)

    def send_result():
        os.chdir(directory)
        switch_user(uid)
        try:
            sender.send(function())
        except OSError as error:
            sender.send(errno.errorcode[error.errno])

    process = start_process(send_result)
    sender.close()
    result = receiver.recv()
    join_processes(process)
    return result


def list_paths(root):
    return [Path(), *sorted(path.relative_to(root) for path in root.rglob("*"))]


def draw_operation(generator, root):
    """Return a uid, the name of an operation, the path that it changes and its function."""
    paths = [path for path in list_paths(root) if not (root / path).is_symlink()]
    path = generator.choice(paths)
    directory = generator.choice([path for path in paths if (root / path).is_dir()])
    new_path = directory / str(generator.randrange(1000))
    mode = generator.randrange(0o1000) | generator.choice([0o700, 0o777, 0, 0o2770])
    umask, acl = generator.choice([0, 0o022, 0o077]), draw_acl(generator)
    owner = generator.choice(USER_IDS), generator.choice(GROUP_IDS)
    creations = {
        "create": lambda: os.close(os.open(new_path, os.O_CREAT | os.O_EXCL, mode & 0o777)),
        "mkdir": lambda: os.mkdir(new_path, mode),
        "mknod": lambda: os.mknod(new_path, mode & 0o777),
        "symlink": lambda: os.symlink("absent", new_path),
    }
    changes = {
        "chmod": lambda: os.chmod(path, mode),
        "chown": lambda: os.chown(path, *owner),
        "set_access": lambda: os.setxattr(path, ACCESS_ACL, acl),
        "set_default": lambda: os.setxattr(path, DEFAULT_ACL, acl),
        "remove_access": lambda: os.removexattr(path, ACCESS_ACL),
        "remove_default": lambda: os.removexattr(path, DEFAULT_ACL),
        "set_user_attribute": lambda: os.setxattr(path, "user.name", b"value"),
    }
    name = generator.choice([*creations, *changes, "mkdir", *["set_access", "set_default"] * 2])
    # Linux versions differ in whether chown clears a setgid bit without group execution.
    uid = 0 if name == "chown" else generator.choice([0, (root / path).stat().st_uid, owner[0]])

    def run_operation():
        os.umask(umask)
        (creations | changes)[name]()

    return uid, name, new_path if name in creations else path, run_operation


def describe_inode(path):
    status = path.lstat()
    attributes = {name: os.getxattr(path, name).hex()
                  for name in os.listxattr(path, follow_symlinks=False)}
    return stat.filemode(status.st_mode), status.st_uid, status.st_gid, attributes


def describe_tree(root):
    return {path: describe_inode(root / path) for path in list_paths(root)}


def list_granted_access(root, paths):
    def probe_paths():
        return {path: [mask for mask in (1, 2, 4, 6) if os.access(path, mask)] for path in paths}

    return {uid: call_as_user(uid, root, probe_paths) for uid in USER_IDS}


def create_random_tree(root):
    root.mkdir()
    root.chmod(0o777)
    generator = random.Random(1)
    for _ in range(120):
        call_as_user(0, root, draw_operation(generator, root)[-1])
    os.setxattr(root, ACCESS_ACL, make_acl(7, other_permissions=5))
    (root / "private").write_text("contents")
    subprocess.run(["setfacl", "--set", "u::rw,g::-,g:2001:rw,o::-", root / "private"], check=True)
    (root / "plain").mkdir()
    subprocess.run(["setfacl", "-b", root / "plain"], check=True)


@pytest.mark.parametrize("seed", SEEDS)
def test_random_operations_match_a_local_file_system(shared_directories, local_directory, seed):
    generator = random.Random(seed)
    for root in (local_directory, shared_directories[0]):
        root.chmod(0o777)
    for index in range(120):
        uid, name, path, function = draw_operation(generator, local_directory)
        context = f"operation {index}: {name} {path} as {uid}"
        actual = call_as_user(uid, generator.choice(shared_directories), function)
        assert actual == call_as_user(uid, local_directory, function), context
        if actual is None:
            root = generator.choice(shared_directories)
            expected_access = list_granted_access(local_directory, [path])
            assert list_granted_access(root, [path]) == expected_access, context
            assert describe_inode(root / path) == describe_inode(local_directory / path), context
    for root in shared_directories:
        assert describe_tree(root) == describe_tree(local_directory)


@pytest.mark.parametrize("command", [
    "rsync -aAX tree $0", "cp -a tree $0",
    "tar c --acls --xattrs tree | tar x --acls --xattrs -C $0",
])
def test_programs_migrate_a_tree_with_its_acls(shared_directories, local_directory, command):
    create_random_tree(local_directory / "tree")
    subprocess.run(["sh", "-c", command, shared_directories[0]], cwd=local_directory, check=True)
    assert describe_tree(shared_directories[1] / "tree") == describe_tree(local_directory / "tree")


def test_copies_and_snapshots_keep_and_enforce_acls(
    shared_cluster, shared_directories, local_directory
):
    source = local_directory / "tree"
    create_random_tree(source)
    volume, directory = f"/{shared_directories[0].name}/volume", shared_directories[0] / "volume"
    shared_cluster.run_command("volume", "create", volume)
    for parent in (directory, local_directory):
        os.setxattr(parent, DEFAULT_ACL, make_acl(7))
    shared_cluster.run_command("put", "-r", source, volume)
    shared_cluster.run_command("snapshot", "create", volume, "first")
    mirror = local_directory / "mirror"
    mirror.mkdir()
    for _ in range(2):
        shared_cluster.run_command("mirror", volume, "--name", "copy", "--to-directory", mirror)
        assert describe_tree(mirror / "tree") == describe_tree(directory / "tree")
        subprocess.run(["setfacl", "-Rb", directory / "tree"], check=True)
    shared_cluster.run_command("snapshot", "restore", volume, "first", "tree", f"{volume}/restored")
    shared_cluster.run_command("get", "-r", f"{volume}/restored", local_directory)
    shared_cluster.run_command("publish", "--yes", f"{volume}/restored")

    paths = list_paths(source)
    for copy in (directory / ".snapshots/first/tree", directory / "restored",
                 local_directory / "restored"):
        assert list_granted_access(copy, paths) == list_granted_access(source, paths), copy
        assert describe_tree(copy) == describe_tree(source), copy
    with expect_errno(errno.EROFS):
        os.removexattr(directory / ".snapshots/first/tree", ACCESS_ACL)
    with expect_errno(errno.EPERM):
        os.removexattr(directory / "restored", ACCESS_ACL)


def test_moved_directory_does_not_expose_its_private_snapshot(shared_cluster, shared_directories):
    volume, directory = f"/{shared_directories[0].name}/volume", shared_directories[0] / "volume"
    shared_cluster.run_command("volume", "create", volume)
    (directory / "private").mkdir(0o700)
    (directory / "private/sequence/shot").mkdir(parents=True)
    (directory / "private/sequence/shot/file").write_text("private")
    shared_cluster.run_command("snapshot", "create", volume, "before")
    (directory / "private/sequence/shot/file").unlink()
    (directory / "private/sequence/shot").rename(directory / "shot")
    (directory / "shot/file").write_text("public")
    shared_cluster.run_command("snapshot", "create", volume, "after")

    # Each read of root leaves the path in the kernel's cache.
    for uid, name, expected in 2 * [(1001, "before", "EACCES"), (1001, "after", "public"),
                                    (0, "before", "private")]:
        path = Path("shot/.snapshots", name, "file")
        assert call_as_user(uid, directory, path.read_text) == expected, (uid, name)


PUBLIC_PATHS = [Path(f"{index}/parent/public") for index in range(60)]
# The kernel checks the snapshot's ancestors on the first path, and the mount on the second.
PATH_TEMPLATES = (".snapshots/first/{}", "{}/.snapshots/first")


@pytest.fixture
def random_snapshot_volume(shared_cluster, shared_directories):
    """A public volume. In its snapshot `first`, the ancestors of PUBLIC_PATHS have random ACLs."""
    volume, directory = f"/{shared_directories[0].name}/volume", shared_directories[0] / "volume"
    shared_cluster.run_command("volume", "create", volume)
    for path in PUBLIC_PATHS:
        (directory / path).mkdir(parents=True)
    ancestors = [directory / parent for path in PUBLIC_PATHS for parent in path.parents[:2]]
    generator = random.Random(0)
    for ancestor in ancestors:
        os.chown(ancestor, generator.choice([0, *USER_IDS]), generator.choice(GROUP_IDS))
        os.setxattr(ancestor, ACCESS_ACL, draw_acl(generator))
    shared_cluster.run_command("snapshot", "create", volume, "first")
    for ancestor in ancestors:
        os.setxattr(ancestor, ACCESS_ACL, encode_acl(
            (tag, 7, UNDEFINED_ID) for tag in (OWNER_TAG, OWNING_GROUP_TAG, OTHER_TAG)))
    return directory


def list_readable_paths_by_template():
    return [{path for path in PUBLIC_PATHS if os.access(template.format(path), os.R_OK)}
            for template in PATH_TEMPLATES]


def test_snapshot_ancestors_grant_the_same_access_as_the_kernel(random_snapshot_volume):
    for uid in GROUPS_BY_UID:
        expected, paths = call_as_user(uid, random_snapshot_volume, list_readable_paths_by_template)
        assert expected and (len(expected) == len(PUBLIC_PATHS)) == (uid == 0)
        assert paths == expected, uid


def test_snapshot_ancestors_grant_no_extra_access_with_unknown_groups(random_snapshot_volume):
    # Like nfsd, access(2) overrides the credentials that /proc shows.
    def list_paths_of_real_user():
        os.setgroups(GROUPS_BY_UID[1002])
        os.setresgid(2002, 0, 0)
        os.setresuid(1002, 0, 0)
        return list_readable_paths_by_template()

    permitted_paths, paths = call_as_user(0, random_snapshot_volume, list_paths_of_real_user)
    assert paths and paths <= permitted_paths


@pytest.fixture
def private_snapshot_list(shared_cluster, shared_directories):
    """The `.snapshots` of a directory whose volume's root has mode 0700 in the snapshot `first`."""
    volume, directory = f"/{shared_directories[0].name}/volume", shared_directories[0] / "volume"
    shared_cluster.run_command("volume", "create", volume)
    (directory / "shot").mkdir()
    directory.chmod(0o700)
    shared_cluster.run_command("snapshot", "create", volume, "first")
    directory.chmod(0o755)
    return directory / "shot/.snapshots"


def test_snapshot_keeps_the_mode_of_the_volume_root(private_snapshot_list):
    assert os.listdir(private_snapshot_list / "first") == []
    assert call_as_user(1001, private_snapshot_list, lambda: os.listdir("first")) == "EACCES"


@contextlib.contextmanager
def query_acl_concurrently(path):
    """Yield a function that checks the read access of uid 1001, without a lookup of path."""
    stop_event = FORK_CONTEXT.Event()

    def repeat_queries():
        while not stop_event.is_set():
            os.getxattr(descriptor, ACCESS_ACL)

    def is_readable():
        return call_as_user(1001, "/", lambda: os.access(f"/proc/self/fd/{descriptor}", os.R_OK))

    with open_descriptor(path, os.O_RDONLY if path.is_dir() else os.O_WRONLY) as descriptor:
        process = start_process(repeat_queries)
        try:
            yield is_readable
        finally:
            stop_event.set()
            join_processes(process)


@pytest.mark.parametrize("name", [".", "file"])
def test_change_applies_at_once_on_a_mount_with_concurrent_queries(shared_directories, name):
    changed_path = shared_directories[0] / name
    changed_path.touch()
    os.setxattr(changed_path, ACCESS_ACL, make_acl(0))
    with query_acl_concurrently(shared_directories[1] / name) as is_readable:
        for is_granted in [True, False] * 20:
            os.setxattr(changed_path, ACCESS_ACL, make_acl(7 * is_granted))
            assert is_readable() == is_granted


def test_published_directory_does_not_keep_its_earlier_acl(shared_cluster, shared_directories):
    os.setxattr(shared_directories[0], ACCESS_ACL, make_acl(7))
    with query_acl_concurrently(shared_directories[1]) as is_readable:
        assert is_readable() is True
        os.setxattr(shared_directories[0], ACCESS_ACL, make_acl(0, other_permissions=1))
        shared_cluster.run_command("publish", "--yes", f"/{shared_directories[0].name}")
        time.sleep(1.2)  # The partition grants no read lease in the second after a conflict.
        assert is_readable() is False


def test_directory_acl_and_mode_change_at_once_with_concurrent_queries(shared_directories):
    os.setxattr(shared_directories[0], ACCESS_ACL, make_acl(0))
    with query_acl_concurrently(shared_directories[1]) as is_readable:
        for is_granted in [True, False] * 20:
            acl = make_acl(7 * is_granted, other_permissions=int(is_granted))
            os.setxattr(shared_directories[0], ACCESS_ACL, acl)
            assert is_readable() == is_granted


def test_concurrent_acl_queries_do_not_hide_a_new_directory_mode(shared_directories):
    os.chown(shared_directories[0], 1001, 0)
    os.setxattr(shared_directories[0], ACCESS_ACL, make_acl(0))
    with query_acl_concurrently(shared_directories[1]) as is_readable:
        for is_granted in [False, True] * 20:
            os.chmod(shared_directories[0], 0o770 if is_granted else 0o070)
            assert is_readable() == is_granted


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_WRONLY, os.O_PATH])
def test_descriptor_returns_the_acl_that_another_mount_has_set(shared_directories, flags):
    (shared_directories[0] / "file").touch()
    with open_descriptor(shared_directories[1] / "file", flags) as descriptor:
        link_path = f"/proc/self/fd/{descriptor}"
        target = link_path if flags == os.O_PATH else descriptor
        for permissions in [7, 0, 5]:
            os.setxattr(shared_directories[0] / "file", ACCESS_ACL, make_acl(permissions))
            assert os.getxattr(target, ACCESS_ACL) == make_acl(permissions)
        # The permission check of this open also reads the ACL.
        assert call_as_user(1001, "/", lambda: os.open(link_path, os.O_RDONLY) >= 0) is True
        os.removexattr(shared_directories[0] / "file", ACCESS_ACL)
        with expect_errno(errno.ENODATA):
            os.getxattr(target, ACCESS_ACL)


@pytest.mark.xfail(raises=KnownIssue, reason="stale-acl-by-descriptor")
def test_directory_descriptor_returns_the_acl_that_another_mount_has_set(shared_directories):
    os.setxattr(shared_directories[0], ACCESS_ACL, make_acl(7))
    with open_descriptor(shared_directories[1], os.O_RDONLY) as descriptor:
        assert os.getxattr(descriptor, ACCESS_ACL) == make_acl(7)
        os.setxattr(shared_directories[0], ACCESS_ACL, make_acl(0))
        acl_before_fstat = os.getxattr(descriptor, ACCESS_ACL)
        os.fstat(descriptor)
        assert os.getxattr(descriptor, ACCESS_ACL) == make_acl(0)
    check_known_issue(acl_before_fstat == make_acl(0), "fgetxattr returned the replaced ACL")


def test_umask_applies_but_acls_and_credentials_wait_for_the_finalization(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, settings={"max_feature_version": 1})
    path = cluster.mounts[0] / "file"
    subprocess.run(["touch", path], umask=0o027, check=True)
    subprocess.run(["cp", "-p", path, path.with_name("copy")], check=True)
    assert stat.S_IMODE(path.with_name("copy").stat().st_mode) == 0o640
    with expect_errno(errno.EOPNOTSUPP):
        os.setxattr(path, ACCESS_ACL, make_acl(7))
    result = cluster.run_command("credential", "create", "name", tmp_path / "key", check=False)
    assert "not_supported" in result.stderr


def test_acl_beyond_32_entries_is_refused(shared_directories):
    largest_acl = make_acl(5, range(28))
    os.setxattr(shared_directories[0], ACCESS_ACL, largest_acl)
    with expect_errno(errno.E2BIG):
        os.setxattr(shared_directories[0], ACCESS_ACL, make_acl(5, range(29)))
    assert os.getxattr(shared_directories[1], ACCESS_ACL) == largest_acl
