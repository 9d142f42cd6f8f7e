"""The commands `publish` and `unpublish`, and published trees on mounts and in the library."""

import errno
import fcntl
import os
import subprocess
import sys

import pytest

from library_support import quorumfs
from local_cluster import wait_until
from mount_support import expect_errno, open_descriptor
from test_write_once_trees import run_while_mount_is_paused

MODULE_TEXT = b"print('imported')"


def create_tree(top):
    (top / "package/empty").mkdir(parents=True)
    (top / "package/__init__.py").write_bytes(MODULE_TEXT)
    (top / "package/link").symlink_to("__init__.py")


def get_cluster_path(top):
    return f"/{top.parent.name}/{top.name}"


def get_error(cluster, *arguments):
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode == 1
    return result.stderr


@pytest.fixture
def trees(shared_cluster, shared_directories):
    """A published tree, on each mount."""
    trees = [directory / "tools" for directory in shared_directories]
    create_tree(trees[0])
    shared_cluster.run_command("publish", "--yes", get_cluster_path(trees[0]))
    return trees


def test_published_tree_refuses_every_change(shared_cluster, trees):
    package = trees[0] / "package"
    file, outside = package / "__init__.py", trees[0].with_name("outside")
    outside.touch()
    with open_descriptor(file, os.O_WRONLY | os.O_CREAT) as descriptor:
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        for change in [
            lambda: os.write(descriptor, b"x"), lambda: file.write_bytes(b""), file.unlink,
            lambda: os.truncate(file, 0), lambda: file.chmod(0), lambda: os.utime(file),
            lambda: os.setxattr(file, "user.name", b""), lambda: package.chmod(0o700),
            (package / "new").touch, (package / "new").mkdir, (package / "empty").rmdir,
            lambda: file.rename(outside), lambda: outside.rename(file),
            lambda: os.link(outside, package / "new"), lambda: (package / "new").symlink_to("x"),
            lambda: os.open(package, os.O_TMPFILE | os.O_RDWR), lambda: os.open(file, os.O_RDWR),
        ]:
            with expect_errno(errno.EPERM):
                change()
    package.mkdir(exist_ok=True)
    path = get_cluster_path(trees[0])
    with expect_errno(errno.EPERM):
        quorumfs.FileSystem(shared_cluster.config_path).recreate(f"{path}/package/__init__.py")
    assert "unpublish" in get_error(shared_cluster, "rm", "-r", path)
    assert "not_permitted" in get_error(shared_cluster, "unpublish", f"{path}/package")
    assert (trees[1] / "package/link").read_bytes() == MODULE_TEXT


def test_kernel_caches_names_absent_names_and_attributes(shared_cluster, trees):
    output = subprocess.check_output([sys.executable, "-c", "import package"],
                                     env={"PYTHONPATH": trees[1]})
    assert output == b"imported\n"
    with open_descriptor(trees[1] / "package", os.O_PATH) as directory:
        def look_up_names():
            return [os.access(name, os.R_OK, dir_fd=directory) for name in ("link", "absent")]

        assert look_up_names() == [True, False]
        assert run_while_mount_is_paused(shared_cluster, look_up_names) == [True, False]


def test_names_outside_the_tree_are_validated(trees):
    links = [tree.with_name("link") for tree in trees]
    os.link(trees[0] / "package/__init__.py", links[0])
    assert (trees[1] / "package/__init__.py").read_bytes() == links[1].read_bytes()
    with expect_errno(errno.EPERM):
        links[1].write_bytes(b"")
    links[0].unlink()
    trees[0].rename(trees[0].with_name("moved"))
    assert not links[1].exists() and not (trees[1] / "package/link").exists()
    assert (trees[1].with_name("moved") / "package/link").read_bytes() == MODULE_TEXT


def test_process_that_entered_before_publish_gets_estale(shared_cluster, shared_directories):
    tree = shared_directories[0] / "early"
    (tree / "package").mkdir(parents=True)
    with open_descriptor(tree, os.O_RDONLY) as directory:
        shared_cluster.run_command("publish", "--yes", get_cluster_path(tree))
        shared_cluster.run_command("unpublish", get_cluster_path(tree))
        for call in [lambda: os.listdir(directory), lambda: os.stat("package", dir_fd=directory)]:
            with expect_errno(errno.ESTALE):
                call()
    assert not tree.exists()


def test_converted_directory_has_the_snapshots_of_its_new_volume(shared_cluster, trees):
    volume_path = f"/{trees[0].parent.name}"
    assert os.listdir(trees[1] / "package")
    shared_cluster.run_command("volume", "create", "--existing", volume_path)
    shared_cluster.run_command("snapshot", "create", volume_path, "monday")
    wait_until((trees[1] / "package/.snapshots/monday").is_dir)


def test_process_inside_an_unpublished_tree_gets_estale(shared_cluster, trees):
    with open_descriptor(trees[1] / "package", os.O_RDONLY) as directory, \
            open_descriptor(trees[0] / "package/link", os.O_WRONLY) as descriptor, \
            open_descriptor(trees[0] / "package/link", os.O_RDONLY) as reader:
        shared_cluster.run_command("unpublish", get_cluster_path(trees[0]))
        assert os.listdir(trees[1].parent) == []
        for call in [lambda: os.listdir(directory), lambda: os.stat("link", dir_fd=directory),
                     lambda: os.write(descriptor, b"x")]:
            with expect_errno(errno.ESTALE):
                call()
        assert os.pread(reader, 99, 0) == MODULE_TEXT
    (trees[0] / "package").mkdir(parents=True)
    assert os.listdir(trees[1] / "package") == []


def test_publish_checks_the_tree_before_it_changes_it(shared_cluster, shared_directories):
    top = shared_directories[0] / "tools"
    path = get_cluster_path(top)
    create_tree(top)
    file_system = quorumfs.FileSystem(shared_cluster.config_path)
    os.link(top / "package/__init__.py", top / "inner_link")
    report = shared_cluster.run_command("publish", "--dry-run", path).stdout
    assert "3 directories and 2 files" in report
    os.link(top / "inner_link", top.with_name("outer_link"))
    for expected, *arguments in [
        ("--yes", "publish", path), ("too_many_links", "publish", "--yes", path),
        ("not_directory", "publish", "--yes", f"{path}/inner_link"),
        ("busy", "publish", "--yes", "/"), ("not a published directory", "unpublish", path),
    ]:
        assert expected in get_error(shared_cluster, *arguments)
    assert not file_system.is_published(path)

    file_system.publish(path, allow_shared_links=True)
    file_system.publish(path)
    assert file_system.is_published(f"{path}/package/empty")
    assert not file_system.exists(f"{path}/package/absent")
    file_system.unpublish(path)
    assert not file_system.exists(f"{path}/package/empty")
    assert top.with_name("outer_link").read_bytes() == MODULE_TEXT
    top.with_name("outer_link").unlink()


def test_volume_contains_a_published_tree_but_is_none(shared_cluster, trees):
    path, volume_path = get_cluster_path(trees[0]), f"/{trees[0].parent.name}"
    assert "not_permitted" in get_error(shared_cluster, "volume", "create", "--existing", path)
    shared_cluster.run_command("volume", "create", "--existing", volume_path)
    assert "busy" in get_error(shared_cluster, "publish", "--yes", volume_path)
    shared_cluster.run_command("volume", "delete", "-r", volume_path)
    assert not trees[1].parent.exists()
