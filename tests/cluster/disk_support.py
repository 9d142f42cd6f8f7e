"""File systems that tests can fill or freeze."""

import contextlib
import subprocess

import pytest


@contextlib.contextmanager
def mount_file_system(directory, *arguments):
    directory.mkdir(parents=True, exist_ok=True)
    result = subprocess.run(["mount", *arguments, directory], capture_output=True, text=True)
    if result.returncode != 0:
        pytest.skip(f"cannot mount a file system: {result.stderr}")
    try:
        yield directory
    finally:
        subprocess.run(["umount", directory], check=True)


def mount_tmpfs(directory, size_bytes):
    return mount_file_system(directory, "-t", "tmpfs", "-o", f"size={size_bytes}", "tmpfs")


def mount_ext4_image(directory, image_path, size_bytes):
    subprocess.run(["/usr/sbin/mkfs.ext4", "-q", image_path, f"{size_bytes >> 10}k"], check=True)
    return mount_file_system(directory, "-o", "loop", image_path)


@contextlib.contextmanager
def freeze_file_system(directory):
    """Block every write to the file system that is mounted at directory."""
    assert directory.is_mount()
    subprocess.run(["fsfreeze", "--freeze", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", directory], check=True)
