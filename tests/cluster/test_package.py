"""The Debian package, extracted outside the checkout."""

import os
import shutil
import subprocess
import sys

import pytest

from local_cluster import BUILD_DIRECTORY

CMAKE_PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(example CXX)
find_package(quorumfs 0.1 REQUIRED)
add_executable(example example.cpp)
target_link_libraries(example PRIVATE quorumfs::quorumfs)
"""

EXAMPLE_PROGRAM = """
#include <quorumfs/file_system.h>
#include <iostream>

int main() {
  const quorumfs::api::FileSystem file_system;
  const quorumfs::api::File old_file = file_system.recreate_file("/from-package");
  file_system.recreate_file("/from-package").append("written in C++");
  try {
    old_file.append("late");
  } catch (const quorumfs::api::FileGoneError& error) {
    std::cout << error.get_name() << " " << error.code().value();
  }
}
"""


def run_program(*arguments, **options):
    return subprocess.check_output(list(map(str, arguments)), text=True, **options)


@pytest.mark.timeout(900)
def test_package_serves_cpp_python_and_the_mount_helper(shared_cluster, tmp_path):
    run_program("cpack", "--config", BUILD_DIRECTORY / "packaging/CPackConfig.cmake",
                "-B", tmp_path, "-D", "CPACK_DEBIAN_COMPRESSION_TYPE=zstd")
    (package_path,) = tmp_path.glob("quorumfs_*.deb")
    run_program("dpkg-deb", "--extract", package_path, tmp_path / "root")
    prefix = tmp_path / "root/usr"
    environment = os.environ | {
        "QUORUMFS_CONFIG": str(shared_cluster.config_path),
        "LD_LIBRARY_PATH": str(next(prefix.glob("lib/*/libquorumfs.so")).parent),
        "PYTHONPATH": str(prefix / "lib/python3/dist-packages"),
    }

    (tmp_path / "CMakeLists.txt").write_text(CMAKE_PROJECT)
    (tmp_path / "example.cpp").write_text(EXAMPLE_PROGRAM)
    run_program("cmake", "-G", "Ninja", "-S", tmp_path, "-B", tmp_path / "build",
                f"-DCMAKE_PREFIX_PATH={prefix}",
                f"-DCMAKE_CXX_COMPILER={shutil.which('g++') or 'clang++-19'}")
    run_program("cmake", "--build", tmp_path / "build")
    assert run_program(tmp_path / "build/example", env=environment) == "file_gone 116"

    program = "import quorumfs; print(quorumfs.FileSystem().open('/from-package').read())"
    assert run_program(sys.executable, "-c", program, env=environment) == "written in C++\n"

    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    mount_command = [prefix / "sbin/mount.quorumfs", shared_cluster.config_path, mount_point,
                     "-n", "-o", "rw,_netdev"]
    run_program(*mount_command)
    try:
        run_program(*mount_command)
        assert (mount_point / "from-package").read_text() == "written in C++"
    finally:
        run_program("fusermount3", "-u", mount_point)
    assert not mount_point.is_mount()
