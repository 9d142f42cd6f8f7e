"""A tree with every property that a recursive copy must keep."""

import hashlib
import os
import random
import stat


def create_sample_tree(root):
    (root / "shots/empty").mkdir(parents=True)
    (root / "shots/frame").write_bytes(random.randbytes(5_000_000))
    (root / "tool").write_text("#!/bin/sh\n")
    (root / "empty").touch()
    os.link(root / "shots/frame", root / "second_link")
    os.link(root / "shots/frame", root / "shots/third_link")
    (root / "symlink").symlink_to("shots/frame")
    with open(root / "sparse", "wb") as file:
        for offset in (1 << 20, 3 << 20, 1 << 30):
            file.seek(offset)
            file.write(random.randbytes(64 << 10))
        file.truncate(2 << 30)
    with open(root / "hole", "wb") as file:
        file.truncate(1 << 20)
    for name in (".", "shots", "tool"):
        os.setxattr(root / name, "user.binary", b"\0\xff" + name.encode())
        os.setxattr(root / name, "user.empty", b"")
    for index, path in enumerate([*root.rglob("*"), root]):
        if os.geteuid() == 0:
            os.lchown(path, 1000 + index, 2000 + index)
        os.utime(path, ns=(10**18 + index, (index - 2) * 10**17 + 7), follow_symlinks=False)
    for name, mode in {"tool": 0o6555, "shots": 0o2775, "shots/empty": 0o1555}.items():
        (root / name).chmod(mode)


def hash_nonzero_blocks(path):
    """Hash the blocks that create_sample_tree() writes, and those beside them."""
    digest = hashlib.sha256()
    with open(path, "rb") as file:
        for offset in (0, (1 << 30) - (1 << 20)):
            digest.update(os.pread(file.fileno(), 6 << 20, offset))
    return digest.hexdigest()


def describe_tree(root):
    """Map each relative path to its metadata, its contents and the paths of its hard links."""
    statuses = {path: path.lstat() for path in [root, *root.rglob("*")]}
    description = {}
    for path, status in statuses.items():
        entry = {
            "mode": status.st_mode, "owner": (status.st_uid, status.st_gid),
            "mtime_ns": status.st_mtime_ns,
            "links": {other.relative_to(root) for other in statuses
                      if statuses[other].st_ino == status.st_ino},
        }
        if stat.S_ISLNK(status.st_mode):
            entry["target"] = os.readlink(path)
        else:
            entry["attributes"] = {name: os.getxattr(path, name) for name in os.listxattr(path)}
        if stat.S_ISREG(status.st_mode):
            entry |= {"size": status.st_size, "hash": hash_nonzero_blocks(path),
                      "allocated_mebibytes": status.st_blocks * 512 >> 20}
        description[str(path.relative_to(root))] = entry
    return description
