#!/usr/bin/python3
"""Runs clang-tidy on source files, except those that have passed with the same inputs.

The inputs are the contents of each file that the preprocessor reads, the compile commands, the
.clang-tidy files and the clang-tidy program. All checkouts share the cache, which is
quorumfs/clang-tidy in $XDG_CACHE_HOME or ~/.cache. It can be deleted at any time.
"""

import argparse
import functools
import hashlib
import json
import os
import shlex
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

LLVM_DIRECTORY = Path("/usr/lib/llvm-22/bin")
TIDY_COMMAND = [str(LLVM_DIRECTORY / "clang-tidy"), "--quiet"]
JOB_COUNT = len(os.sched_getaffinity(0))

CompileCommand = dict[str, Any]


def read_commands(build_directory: Path, paths: list[Path]) -> list[CompileCommand]:
    """Return the compile commands of the sources at or below `paths`, as clang-tidy runs them."""
    commands = []
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        if not any(Path(entry["file"]).is_relative_to(path) for path in paths):
            continue
        arguments = shlex.split(entry["command"])[1:]
        # Only the compiler's own version can read a precompiled header.
        if "-include-pch" in arguments:
            index = arguments.index("-include-pch")
            del arguments[index:index + 2]
        commands.append({
            "directory": entry["directory"], "file": entry["file"],
            "arguments": [str(LLVM_DIRECTORY / "clang++"), "-D__clang_analyzer__", *arguments]})
    for path in paths:
        if not any(Path(command["file"]).is_relative_to(path) for command in commands):
            sys.exit(f"{build_directory}/compile_commands.json has no source file in {path}")
    return commands


def scan_dependencies(database_path: Path) -> dict[str, set[str]]:
    """Return the files that the preprocessor reads for each source. Exits if it finds an error."""
    result = subprocess.run(
        [LLVM_DIRECTORY / "clang-scan-deps", f"-compilation-database={database_path}",
         "-format=experimental-full", "-j", str(JOB_COUNT)], stdout=subprocess.PIPE)
    if result.returncode != 0:
        sys.exit(f"clang-scan-deps exited with status {result.returncode}")
    dependencies: dict[str, set[str]] = defaultdict(set)
    for unit in json.loads(result.stdout)["translation-units"]:
        for command in unit["commands"]:
            dependencies[command["input-file"]].update(command["file-deps"])
    return dependencies


@functools.cache
def hash_file(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


@functools.cache
def list_configurations(directory: str) -> list[str]:
    paths = [parent / ".clang-tidy" for parent in (Path(directory), *Path(directory).parents)]
    return [str(path) for path in paths if path.exists()]


class CachedLinter:
    def __init__(self, commands: list[CompileCommand], database_directory: Path) -> None:
        self._commands = commands
        self._database_directory = database_directory
        database_path = database_directory / "compile_commands.json"
        database_path.write_text(json.dumps(commands))
        self._start_time_ns = database_path.stat().st_ctime_ns
        self._inputs = scan_dependencies(database_path)
        for paths in self._inputs.values():
            for directory in {os.path.dirname(path) for path in paths}:
                paths.update(list_configurations(directory))
            paths.add(TIDY_COMMAND[0])
        self._cache_directory = Path(
            os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "quorumfs/clang-tidy")
        self._cache_directory.mkdir(parents=True, exist_ok=True)

    def lint_source(self, source: str) -> str:
        """Return "cached", "passed" or "failed". Prints the diagnostics of a failure."""
        entry_path = self._cache_directory / self._compute_key(source)
        if entry_path.exists():
            return "cached"
        result = subprocess.run([*TIDY_COMMAND, "-p", str(self._database_directory), source],
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if result.returncode != 0:
            print(f"{source}: clang-tidy exited with status {result.returncode}\n{result.stdout}",
                  flush=True)
            return "failed"
        # After an edit during this run, clang-tidy may have read other contents than the key's.
        if all(os.stat(path).st_ctime_ns <= self._start_time_ns for path in self._inputs[source]):
            entry_path.touch()
        return "passed"

    def _compute_key(self, source: str) -> str:
        lines = [shlex.join(TIDY_COMMAND)]
        lines += [str(command) for command in self._commands if command["file"] == source]
        lines += [f"{path} {hash_file(path)}" for path in self._inputs[source]]
        checkout_prefix = f"{Path.cwd()}/"
        text = "\n".join(sorted(line.replace(checkout_prefix, "./") for line in lines))
        return hashlib.sha256(text.encode()).hexdigest()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path, help="has compile_commands.json")
    parser.add_argument("paths", type=Path, nargs="+",
                        help="source files or directories; run this in the checkout's root")
    options = parser.parse_args()
    commands = read_commands(options.build_directory, [path.resolve() for path in options.paths])
    sources = sorted({command["file"] for command in commands}, key=os.path.getsize, reverse=True)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(JOB_COUNT) as pool:
        results = list(pool.map(CachedLinter(commands, Path(directory)).lint_source, sources))
    print(f"clang-tidy: {results.count('failed')} of {len(results)} files have errors; "
          f"{results.count('cached')} results were cached")
    return int("failed" in results)


if __name__ == "__main__":
    sys.exit(main())
