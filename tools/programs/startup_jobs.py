"""Jobs that start programs from the file system."""

import re
import shutil
import sysconfig
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from programs.workspace import Workspace, run_program, verify_equal

PYTHON = Path("/usr/bin/python3")
IMPORT_SCRIPT = "import numpy; print(numpy.arange(10).sum(), numpy.__path__[0])"


def install_tree(space: Workspace, source: Path, search_directory_count: int) -> list[Path]:
    """Publish a copy of `source`, and return the reader's paths of empty directories in it."""
    destination = space.writer / source.name
    with ThreadPoolExecutor(16) as executor:
        copies = []
        shutil.copytree(source, destination, copy_function=lambda *paths: copies.append(
            executor.submit(shutil.copy2, *paths)))
        for copy in copies:
            copy.result()
    names = [f"search{index}" for index in range(search_directory_count)]
    for name in names:
        (destination / name).mkdir()
    space.publish_tree(source.name)
    return [space.reader / source.name / name for name in names]


def copy_python(directory: Path) -> None:
    standard_library = Path(sysconfig.get_path("stdlib"))
    library = directory / "lib" / standard_library.name
    excluded_names = shutil.ignore_patterns("test", "tests", "config-*", "sitecustomize*")
    shutil.copytree(standard_library, library, ignore=excluded_names)
    numpy_directory = run_program(PYTHON, "-c", IMPORT_SCRIPT).split()[1]
    shutil.copytree(numpy_directory, library / "numpy", ignore=excluded_names)
    shutil.copy2(PYTHON, directory)
    run_program(PYTHON, "-m", "compileall", "-q", library)


def run_python_jobs(space: Workspace) -> None:
    search_directories = install_tree(space, space.get_input("python", copy_python), 50)
    home = space.reader / "python"

    def import_numpy(search_path: str = "") -> None:
        total, numpy_directory = run_program(
            home / PYTHON.name, "-B", "-c", IMPORT_SCRIPT, cwd=space.input_directory,
            PYTHONHOME=str(home), PYTHONPATH=search_path).split()
        verify_equal("numpy's sum", total, "45")
        verify_equal("numpy's installation", Path(numpy_directory).parents[2], home)

    for name in "cold", "warm":
        with space.time_job(f"Python imports numpy, {name}"):
            import_numpy()
    with space.time_job("Python with 50 search directories"):
        import_numpy(":".join(map(str, search_directories)))
    with space.time_job("Python, 6 processes"), ThreadPoolExecutor(6) as executor:
        list(executor.map(import_numpy, [""] * 6))


def copy_oiiotool(directory: Path) -> None:
    program = "/usr/bin/oiiotool"
    for path in program, *re.findall(r"=> (/\S+)", run_program("ldd", program)):
        shutil.copy2(path, directory)


def run_library_jobs(space: Workspace) -> None:
    search_directories = install_tree(space, space.get_input("oiio", copy_oiiotool), 20)
    home = space.reader / "oiio"
    version = space.time_program(
        "oiiotool with 20 library directories", home / "oiiotool", "--version",
        LD_LIBRARY_PATH=":".join(map(str, [*search_directories, home])))
    verify_equal("oiiotool's version", version, run_program("oiiotool", "--version"))
