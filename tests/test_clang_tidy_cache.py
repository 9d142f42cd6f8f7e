"""tools/run_clang_tidy.py reuses a result only for the same inputs."""

import json
import shutil

import pytest

import run_clang_tidy

CONFIGURATION = "Checks: '-*,{}'\nWarningsAsErrors: '*'\nHeaderFilterRegex: '.*'\n"
SOURCE = """#include <cstddef>
#include "header.h"
#ifdef HAS_ERROR
int* source_pointer = 0;
#endif
typedef int Number;
"""
SUPPRESSED_ERROR = "int* header_pointer = 0;  // NOLINT\n"
ERROR = "int* header_pointer = 0;\n"


def write_database(checkout, flags=""):
    (checkout / "build/compile_commands.json").write_text(json.dumps([{
        "directory": f"{checkout}/build", "file": f"{checkout}/src/source.cpp",
        "command": f"clang++-19 -I{checkout}/include {flags} -include-pch {checkout}/absent.pch "
                   f"-c {checkout}/src/source.cpp"}]))


@pytest.fixture
def checkout(tmp_path):
    directory = tmp_path / "checkout"
    for name in ("build", "include", "src"):
        (directory / name).mkdir(parents=True)
    (directory / ".clang-tidy").write_text(CONFIGURATION.format("modernize-use-nullptr"))
    (directory / "include/header.h").write_text(SUPPRESSED_ERROR)
    (directory / "src/source.cpp").write_text(SOURCE)
    write_database(directory)
    return directory


@pytest.fixture
def run_linter(tmp_path, monkeypatch, capsys):
    def run_in_checkout(checkout, path="src"):
        monkeypatch.chdir(checkout)
        monkeypatch.setattr("sys.argv", ["run_clang_tidy.py", "build", path])
        run_clang_tidy.hash_file.cache_clear()
        run_clang_tidy.list_configurations.cache_clear()
        status, output = run_clang_tidy.main(), capsys.readouterr().out
        assert (status != 0) == ("error: " in output)
        return "failed" if status else "cached" if "; 1 results" in output else "passed"

    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return run_in_checkout


def test_result_is_reused_in_another_directory(checkout, run_linter, tmp_path):
    assert run_linter(checkout) == "passed"
    clone = shutil.copytree(checkout, tmp_path / "other/clone")
    write_database(clone)
    assert run_linter(clone) == "cached"


@pytest.mark.parametrize("name, text", [
    ("src/source.cpp", ERROR),
    ("include/header.h", ERROR),
    ("src/header.h", ERROR),
    (".clang-tidy", CONFIGURATION.format("modernize-use-using")),
    ("src/.clang-tidy", CONFIGURATION.format("modernize-use-using")),
], ids=["source", "comment_in_header", "shadowing_header", "configuration", "new_configuration"])
def test_changed_file_is_linted_and_its_failure_is_not_cached(checkout, run_linter, name, text):
    assert run_linter(checkout) == "passed"
    (checkout / name).write_text(text)
    assert [run_linter(checkout), run_linter(checkout)] == ["failed", "failed"]


def test_changed_flag_is_linted(checkout, run_linter):
    assert run_linter(checkout) == "passed"
    write_database(checkout, "-DHAS_ERROR")
    assert run_linter(checkout) == "failed"


@pytest.fixture
def replace_program(tmp_path, monkeypatch):
    """Return a function that makes clang-tidy run a shell command first."""
    program, wrapper = run_clang_tidy.TIDY_COMMAND[0], tmp_path / "clang-tidy"
    monkeypatch.setattr(run_clang_tidy, "TIDY_COMMAND", [str(wrapper)])

    def write_wrapper(command):
        wrapper.write_text(f'#!/bin/sh\n{command}\nexec {program} "$@"\n')
        wrapper.chmod(0o755)

    return write_wrapper


def test_changed_program_is_run(checkout, run_linter, replace_program):
    replace_program("# first version")
    assert [run_linter(checkout), run_linter(checkout)] == ["passed", "cached"]
    replace_program("# second version")
    assert run_linter(checkout) == "passed"


def test_header_that_is_fixed_during_a_run_is_not_cached_with_its_error(
        checkout, run_linter, replace_program):
    (checkout / "fixed.h").write_text(SUPPRESSED_ERROR)
    replace_program("[ ! -e fixed.h ] || { sleep 0.05; mv fixed.h include/header.h; }")
    for expected in ("passed", "failed"):
        (checkout / "include/header.h").write_text(ERROR)
        assert run_linter(checkout) == expected


def test_path_without_compile_commands_is_an_error(checkout, run_linter):
    with pytest.raises(SystemExit, match="has no source file in .*/include"):
        run_linter(checkout, "include")


def test_missing_header_is_an_error(checkout, run_linter):
    assert run_linter(checkout) == "passed"
    (checkout / "include/header.h").unlink()
    with pytest.raises(SystemExit, match="clang-scan-deps exited"):
        run_linter(checkout)
