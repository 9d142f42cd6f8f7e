"""Jobs on many small files. They always run in ordinary trees."""

import os
import random
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from programs.workspace import Workspace, run_program, verify_equal

FILES_PER_DIRECTORY = 20


def generate_files(file_count: int) -> dict[Path, bytes]:
    return {Path(str(index // FILES_PER_DIRECTORY), f"{index}.dat"):
            os.urandom(random.randrange(100, 20_000)) for index in range(file_count)}


def write_files(directory: Path, files: dict[Path, bytes]) -> None:
    for parent in {path.parent for path in files}:
        (directory / parent).mkdir(parents=True)
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(Path.write_bytes, [directory / path for path in files], files.values()))


def read_files(directory: Path) -> dict[Path, bytes]:
    paths = list(directory.glob("*/*.dat"))
    with ThreadPoolExecutor(16) as executor:
        return dict(zip([path.relative_to(directory) for path in paths],
                        executor.map(Path.read_bytes, paths)))


def run_copy_jobs(space: Workspace) -> None:
    def create_sources(directory: Path) -> None:
        write_files(directory / "tree", generate_files(space.scale_count(300)))
        run_program("tar", "cf", "tree.tar", "tree", cwd=directory)
        for arguments in ["init", "-q"], ["add", "."], ["commit", "-q", "-m", "Add the files"]:
            run_program("git", "-c", "user.name=benchmark", "-c", "user.email=", *arguments,
                        cwd=directory / "tree", GIT_DIR="../repository", GIT_WORK_TREE=".")

    sources = space.get_input("sources", create_sources)
    tree, writer = sources / "tree", space.writer
    space.time_program("tar x", "tar", "xf", sources / "tree.tar", "-C", writer)
    space.time_program("cp -a", "cp", "-a", writer / "tree", writer / "copy")
    space.time_program("cp -al", "cp", "-al", writer / "tree", writer / "links")
    space.time_program("rsync -a", "rsync", "-a", f"{tree}/", writer / "synchronized")
    changes = space.time_program("rsync -a, unchanged", "rsync", "-a", "--itemize-changes",
                                 f"{tree}/", space.reader / "synchronized")
    verify_equal("changes of the second rsync", changes, "")
    space.time_program("git clone", "git", "clone", "-q", f"file://{sources}/repository",
                       writer / "clone")
    expected = read_files(tree)
    for name in "tree", "copy", "links", "synchronized", "clone":
        verify_equal(f"files of {name}", read_files(space.reader / name), expected)


def run_log_jobs(space: Workspace) -> None:
    lines = [os.urandom(40).hex().encode() + b"\n" for _ in range(space.scale_count(500))]
    with space.time_job("log lines"), open(space.writer / "log", "ab", buffering=0) as log:
        for line in lines:
            log.write(line)
    verify_equal("the log", (space.reader / "log").read_bytes(), b"".join(lines))


def run_scratch_jobs(space: Workspace) -> None:
    files = generate_files(space.scale_count(2000))
    tree = space.reader / "scratch"
    with space.time_job("create files, 16 threads"):
        write_files(space.writer / "scratch", files)
    usage = space.time_program("du", "du", "--all", "--bytes", tree)
    listing = space.time_program("ls -lR", "ls", "-lR", "--time-style=+", tree)
    expected = {(str(len(data)), path.name) for path, data in files.items()}
    verify_equal("sizes of du", set(re.findall(r"(?m)^(\d+)\t.*/(\d+\.dat)$", usage)), expected)
    verify_equal("sizes of ls", set(re.findall(r"(?m) (\d+) +(\d+\.dat)$", listing)), expected)
    verify_equal("created files", read_files(tree), files)
    space.time_program("rm -rf", "rm", "-rf", space.writer / "scratch")
    verify_equal("entries after rm -rf", os.listdir(space.reader), [])
