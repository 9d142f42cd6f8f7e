"""The Debian package, extracted outside the checkout."""

import os
import re
import shutil
import subprocess
import sys
import time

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


@pytest.fixture(scope="module")
def package_root(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_program("cpack", "--config", BUILD_DIRECTORY / "packaging/CPackConfig.cmake",
                "-B", directory, "-D", "CPACK_DEBIAN_COMPRESSION_TYPE=zstd")
    (package_path,) = directory.glob("quorumfs_*.deb")
    run_program("dpkg-deb", "--extract", package_path, directory / "root")
    return directory / "root"


@pytest.mark.timeout(900)
def test_backup_unit_deletes_expired_backups_only_after_a_success(
        start_cluster, package_root, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    unit = (package_root / "lib/systemd/system/quorumfs-backup.service").read_text()
    command = f"{package_root}{re.search('^ExecStart=(.*)', unit, re.MULTILINE)[1]}"
    ages_hours = {"metadata-20200101T120000Z": 49, "metadata-20200102T120000Z": 47, "other": 49}
    for name, age_hours in ages_hours.items():
        (tmp_path / name).touch()
        os.utime(tmp_path / name, (0, time.time() - age_hours * 3600))

    def run_unit(config_path):
        return subprocess.run(command, shell=True, env=os.environ | {
            "PATH": f"{package_root}/usr/bin:{os.environ['PATH']}", "RETAIN_HOURS": "48",
            "BACKUP_DIRECTORY": str(tmp_path), "QUORUMFS_CONFIG": str(config_path)}).returncode

    assert run_unit(tmp_path / "absent.toml") == 1 and set(os.listdir(tmp_path)) == set(ages_hours)
    assert run_unit(cluster.config_path) == 0
    assert set(ages_hours) - set(os.listdir(tmp_path)) == {"metadata-20200101T120000Z"}
    (new_name,) = set(os.listdir(tmp_path)) - set(ages_hours)
    cluster.run_command("admin", "restore-path", tmp_path / new_name, "/", "/restored")


@pytest.mark.timeout(900)
def test_links_of_the_packaged_manual_lead_to_packaged_files(package_root):
    links = [(page, target) for page in (package_root / "usr/share/doc/quorumfs").rglob("*.md")
             for target in re.findall(r"\]\((?!https?:)([^)#]+)", page.read_text())]
    assert links and [link for link in links if not (link[0].parent / link[1]).exists()] == []


@pytest.mark.timeout(900)
def test_package_serves_cpp_python_and_the_mount_helper(shared_cluster, package_root, tmp_path):
    prefix = package_root / "usr"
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
