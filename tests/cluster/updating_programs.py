"""Programs that add a record to an existing file, or create that file."""

import ctypes
import importlib
import io
import mailbox
import shelve
import sqlite3
import subprocess
import tarfile
import zipfile
from collections.abc import Callable
from contextlib import closing
from typing import NamedTuple

FSTREAM_SOURCE = """
#include <fstream>
int main(int, char** arguments) {
  std::fstream file(arguments[1], std::ios::in | std::ios::out);
  if (!file) file.open(arguments[1], std::ios::out);
  file.seekp(0, std::ios::end);
  file << arguments[2] << '\\n';
  file.close();
  return !file;
}
"""


class Program(NamedTuple):
    name: str
    # Takes the file's path, the record's name and a local directory.
    add_record: Callable
    count_records: Callable
    module: str = "os"
    command: str = "sh"
    # False if its first run already updates its file.
    freezes_file: bool = True


def run_script(script, path, name, directory):
    """`script` gets `path` as $0, and the name of a local file as $1."""
    (directory / name).write_text(name)
    return subprocess.run(["sh", "-c", script, path, name], cwd=directory, check=True,
                          stdout=subprocess.PIPE, text=True).stdout


def make_command(name, addition_script, listing_script):
    return Program(
        name, lambda *arguments: run_script(addition_script, *arguments),
        lambda path, directory: run_script(listing_script, path, "list", directory).count("record"),
        command=addition_script.split()[0])


def make_mapping_program(module, open_mapping, add_mode, **options):
    def add_record(path, name, _):
        with open_mapping(importlib.import_module(module), str(path), add_mode) as mapping:
            mapping[name] = name.encode()

    def count_records(path, _):
        with open_mapping(importlib.import_module(module), str(path), "r") as mapping:
            return len(mapping.keys())

    return Program(module, add_record, count_records, module, **options)


def count_lines(path, _):
    return len(path.read_text().splitlines())


def add_zip_member(path, name, _):
    with zipfile.ZipFile(path, "a") as archive:
        archive.writestr(name, name)


def count_zip_members(path, _):
    with zipfile.ZipFile(path) as archive:
        return len([archive.read(name) for name in archive.namelist()])


def add_tar_member(path, name, _):
    with tarfile.open(path, "a") as archive:
        archive.addfile(tarfile.TarInfo(name), io.BytesIO())


def count_tar_members(path, _):
    with tarfile.open(path) as archive:
        return len(archive.getnames())


def add_page_with_pillow(path, *_):
    from PIL import Image, TiffImagePlugin
    with TiffImagePlugin.AppendingTiffWriter(str(path)) as file:
        Image.new("L", (8, 8)).save(file, "TIFF")
    file.f.close()


def add_page_with_tiffcp(path, name, directory):
    from PIL import Image
    Image.new("L", (8, 8)).save(directory / "page.tif")
    run_script("tiffcp -a page.tif $0", path, name, directory)


def add_page_with_tifffile(path, *_):
    import numpy
    import tifffile
    tifffile.imwrite(path, numpy.zeros((8, 8), "uint8"), append=True)


def count_pages(path, _):
    from PIL import Image
    with Image.open(path) as image:
        return image.n_frames


def add_line_with_fopen(path, name, _):
    library = ctypes.CDLL(None)
    library.fopen.restype = ctypes.c_void_p
    file = ctypes.c_void_p(library.fopen(bytes(path), b"r+") or library.fopen(bytes(path), b"w+"))
    assert file and library.fseek(file, ctypes.c_long(0), io.SEEK_END) == 0
    assert library.fputs(f"{name}\n".encode(), file) >= 0 and library.fclose(file) == 0


def add_line_with_fstream(path, name, directory):
    if not (directory / "program").exists():
        subprocess.run(["g++", "-xc++", "-", "-o", directory / "program"], input=FSTREAM_SOURCE,
                       text=True, check=True)
    run_script("./program $0 $1", path, name, directory)


def add_pytables_array(path, name, _):
    import tables
    with tables.open_file(str(path), "a") as file:
        file.create_array("/", name, [1])


def count_pytables_arrays(path, _):
    import tables
    with tables.open_file(str(path)) as file:
        return len(file.list_nodes("/"))


def add_netcdf_variable(path, name, _):
    import netCDF4
    with netCDF4.Dataset(path, "a" if path.exists() else "w") as dataset:
        dataset.createVariable(name, "i4").assignValue(1)


def count_netcdf_variables(path, _):
    import netCDF4
    with netCDF4.Dataset(path) as dataset:
        return len(dataset.variables)


def add_sqlite_row(path, name, _):
    with closing(sqlite3.connect(path)) as database, database:
        database.execute("CREATE TABLE IF NOT EXISTS records (name)")
        database.execute("INSERT INTO records VALUES (?)", [name])


def count_sqlite_rows(path, _):
    with closing(sqlite3.connect(path)) as database:
        return database.execute("SELECT COUNT(*) FROM records").fetchone()[0]


def add_message(path, name, _):
    with closing(mailbox.mbox(path)) as messages:
        messages.add(f"Subject: {name}\n\n")


def count_messages(path, _):
    with closing(mailbox.mbox(path)) as messages:
        return len(messages)


def open_database(module, path, mode):
    return module.open(path, mode)


PROGRAMS = [
    Program("zipfile", add_zip_member, count_zip_members),
    Program("pillow", add_page_with_pillow, count_pages, "PIL"),
    Program("fopen", add_line_with_fopen, count_lines),
    Program("fstream", add_line_with_fstream, count_lines, command="g++"),
    make_mapping_program("h5py", lambda module, path, mode: module.File(path, mode), "a"),
    Program("tables", add_pytables_array, count_pytables_arrays, "tables"),
    Program("netcdf", add_netcdf_variable, count_netcdf_variables, "netCDF4"),
    make_command("tar", "tar -rf $0 $1", "tar -tf $0"),
    Program("tarfile", add_tar_member, count_tar_members),
    Program("zip", lambda *arguments: run_script("zip -q $0.zip $1", *arguments),
            lambda path, _: count_zip_members(f"{path}.zip", _), command="zip"),
    Program("zip_grow", lambda *arguments: run_script("zip -qg $0.zip $1", *arguments),
            lambda path, _: count_zip_members(f"{path}.zip", _), command="zip"),
    Program("sqlite", add_sqlite_row, count_sqlite_rows),
    make_mapping_program("_gdbm", open_database, "c"),
    make_mapping_program("_dbm", open_database, "c", freezes_file=False),
    make_mapping_program("dbm.dumb", open_database, "c"),
    make_mapping_program(shelve.__name__, open_database, "c", freezes_file=False),
    Program("mailbox", add_message, count_messages),
    Program("tiffcp", add_page_with_tiffcp, count_pages, "PIL", "tiffcp"),
    Program("tifffile", add_page_with_tifffile, count_pages, "tifffile"),
    Program("shell", lambda *arguments: run_script("echo $1 >>$0", *arguments), count_lines),
    make_command("ar_replace", "ar rc $0 $1", "ar t $0"),
    make_command("ar_quick", "ar qc $0 $1", "ar t $0"),
    make_command("7z", "7z a $0.7z $1", "7z l $0.7z | grep ' record'"),
]
