"""The library treats paths as the os module does on a local file system."""

import errno
import itertools
import os
import shutil

import pytest

from library_support import quorumfs

SLICE_COUNT = 4
NAMES = ["file", "directory", "absent", "file_link", "directory_link", "dangling", "slash_link"]
PATHS = [name + suffix for name in NAMES for suffix in ("", "/", "/.")] + [""]


def create_tree(root):
    for path in root.iterdir():
        shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink()
    (root / "file").write_text("data")
    (root / "directory").mkdir()
    for name, target in {"file_link": "file", "directory_link": "directory", "dangling": "absent",
                         "slash_link": "file/"}.items():
        (root / name).symlink_to(target)


def describe_tree(root):
    return {path.relative_to(root): os.readlink(path) if path.is_symlink()
            else path.is_dir() or path.read_text() for path in root.rglob("*")}


def get_error_name(function, root, paths, arguments):
    try:
        function(*[path and f"{root}/{path}" for path in paths], *arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


@pytest.mark.parametrize("slice_index", range(SLICE_COUNT))
def test_methods_agree_with_the_os_module(start_cluster, tmp_path, slice_index):
    # Without leases, a removed directory does not wait for the mount's kernel.
    cluster = start_cluster(node_count=14, settings={"client.use_read_leases": False})
    client = quorumfs.FileSystem(cluster.config_path)
    mounted_root = cluster.mounts[0] / "root"
    mounted_root.mkdir()
    cases = [(getattr(os, name), getattr(client, name), [path], [])
             for name in ("stat", "listdir", "mkdir", "rmdir", "unlink", "readlink")
             for path in PATHS]
    for path in PATHS:
        cases += [(open, client.open, [path], [mode]) for mode in ("rb", "wb", "xb")]
        cases += [(os.chmod, client.chmod, [path], [0o755]),
                  (lambda link: os.symlink("target", link),
                   lambda link: client.symlink("target", link), [path], [])]
        for other_path, name in itertools.product(NAMES[:3], ("rename", "link")):
            cases += [(getattr(os, name), getattr(client, name), paths, [])
                      for paths in ([path, other_path], [other_path, path])]
    create_tree(tmp_path)
    create_tree(mounted_root)
    original_tree = describe_tree(tmp_path)
    differences = []
    for local_function, function, paths, arguments in cases[slice_index::SLICE_COUNT]:
        expected_error = get_error_name(local_function, tmp_path, paths, arguments)
        actual_error = get_error_name(function, "/root", paths, arguments)
        trees = [describe_tree(tmp_path), describe_tree(mounted_root)]
        if actual_error != expected_error or trees[0] != trees[1]:
            differences.append(
                f"{function.__name__}{(*paths, *arguments)}: {actual_error}, not {expected_error}")
        if trees != [original_tree] * 2:
            create_tree(tmp_path)
            create_tree(mounted_root)
    assert not differences, "\n".join(differences)


def test_makedirs_does_not_create_the_target_of_a_symlink(shared_cluster, shared_directories):
    client = quorumfs.FileSystem(shared_cluster.config_path)
    directory = shared_directories[0].name
    client.symlink("absent/below", f"{directory}/link")
    with pytest.raises(FileNotFoundError):
        client.makedirs(f"{directory}/link/frames")
    assert client.listdir(directory) == ["link"]
    client.makedirs(f"{directory}/absent/below")
    client.makedirs(f"{directory}/link/frames")
    assert client.listdir(f"{directory}/absent/below") == ["frames"]


def test_exists_and_makedirs_agree_with_the_os_module(shared_cluster, shared_directories, tmp_path):
    client = quorumfs.FileSystem(shared_cluster.config_path)
    root = shared_directories[0].name
    for directory in (tmp_path, shared_directories[0]):
        create_tree(directory)
        (directory / "loop").symlink_to("loop")
    # The last one creates the target of `dangling`.
    names = [name for name in NAMES if name != "absent"] + ["loop", "n" * 256, "absent"]
    for path in map("".join, itertools.product(names, ("", "/", "/below"))):
        assert client.exists(f"{root}/{path}") == os.path.exists(f"{tmp_path}/{path}"), path
        assert (get_error_name(client.makedirs, root, [path], [])
                == get_error_name(os.makedirs, tmp_path, [path], [0o755, True])), path
    assert describe_tree(shared_directories[0]) == describe_tree(tmp_path)
