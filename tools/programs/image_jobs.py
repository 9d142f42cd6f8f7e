"""Jobs that write and read frames and textures."""

import mmap
import os
import random
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from programs.workspace import Workspace, run_program, verify_equal

TILE_BYTES = 16 << 10
TEXTURE_COUNT = 4


def hash_pixels(directory: Path) -> list[str]:
    paths = sorted(directory.iterdir())
    hashes = re.findall(r"SHA-1: (\w+)", run_program("oiiotool", "--hash", *paths))
    verify_equal(f"readable images in {directory}", len(hashes), len(paths))
    return hashes


def get_noise_command(seed: int, size: str) -> list[str]:
    return ["oiiotool", "--pattern", f"noise:type=uniform:seed={seed}", size, "4", "-d", "half"]


def run_render_jobs(space: Workspace) -> None:
    def render_frames(directory: Path) -> None:
        settings = ("import bpy; scene = bpy.context.scene; scene.cycles.samples = 1; "
                    "scene.cycles.use_denoising = False")
        run_program("blender", "--background", "--factory-startup", "--engine", "CYCLES",
                    "--python-expr", settings, "--render-format", "OPEN_EXR_MULTILAYER",
                    "--render-output", directory / "frame.####", "--frame-end",
                    space.scale_count(2), "--render-anim")

    expected = hash_pixels(space.get_input("renders", render_frames))
    space.create_write_once_tree("renders")
    with space.time_job("blender renders frames"):
        render_frames(space.writer / "renders")
    verify_equal("rendered pixels", hash_pixels(space.reader / "renders"), expected)


def run_frame_jobs(space: Workspace) -> None:
    def write_frames(directory: Path) -> None:
        for index in range(space.scale_count(3)):
            run_program(*get_noise_command(index, "2048x1080"), "--compression", "zips", "-o",
                        directory / f"{index}.exr")

    expected = hash_pixels(space.get_input("frames", write_frames))
    space.create_write_once_tree("frames")
    with space.time_job("oiiotool writes frames"):
        write_frames(space.writer / "frames")
    with space.time_job("oiiotool reads frames"):
        hashes = hash_pixels(space.reader / "frames")
    verify_equal("pixels of the frames", hashes, expected)


def read_tiles(directory: Path, tile_count: int, is_mapped: bool = False) -> list[bytes]:
    tiles = []
    for path in sorted(directory.iterdir()):
        with open(path, "rb", buffering=0) as file:
            size = os.fstat(file.fileno()).st_size
            offsets = random.Random(path.name).choices(range(size - TILE_BYTES), k=tile_count)
            if is_mapped:
                with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
                    tiles += [mapping[offset:offset + TILE_BYTES] for offset in offsets]
            else:
                tiles += [os.pread(file.fileno(), TILE_BYTES, offset) for offset in offsets]
    return tiles


def sample_textures(directory: Path, output_directory: Path) -> None:
    def sample_texture(index: int) -> None:
        run_program("testtex", "-o", output_directory / f"{index}.exr",
                    directory / f"{index % TEXTURE_COUNT}.tx")

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(sample_texture, range(6)))


def run_texture_jobs(space: Workspace) -> None:
    def create_textures(directory: Path) -> None:
        for index in range(TEXTURE_COUNT):
            run_program(*get_noise_command(index, "1024x1024"), "-otex", directory / f"{index}.tx")

    source = space.get_input("textures", create_textures)
    space.create_write_once_tree("textures")
    shutil.copytree(source, space.writer / "textures", dirs_exist_ok=True)
    tile_count = space.scale_count(2000 // TEXTURE_COUNT)
    expected = read_tiles(source, tile_count)
    for name, is_mapped in ("pread, cold", False), ("pread, again", False), ("mmap, again", True):
        with space.time_job(f"texture tiles by {name}"):
            tiles = read_tiles(space.reader / "textures", tile_count, is_mapped)
        verify_equal("texture tiles", tiles, expected)

    expected_samples = space.get_input("expected-samples",
                                       lambda directory: sample_textures(source, directory))
    samples = space.get_input("samples", lambda directory: None)
    with space.time_job("testtex, 6 processes"):
        sample_textures(space.reader / "textures", samples)
    verify_equal("texture samples", hash_pixels(samples), hash_pixels(expected_samples))
    shutil.rmtree(samples)
