"""Write-once frames, published trees and unnamed files, and the rules for their histories.

Each client renders one frame again and again, and all clients read it. Library clients publish and
unpublish trees, which all clients read.
"""

import collections
import contextlib
import os
import random
import threading
from collections.abc import Iterator

from .cells import CORRUPT_TOKEN, create_tokens, decode_cells, encode_cells
from .history import INDETERMINATE_RESULTS, Operation, Result
from .interfaces import FileSystem, Library, Mount, MountFile
from .recorder import Recorder

FRAME_KEY = "frames"
TREE_KEY = "trees"
UNNAMED_KEY = "unnamed"
_CELL_BYTES = 5000
_CELL_COUNT = 3
_TREE_NAMES = ["first", "second"]
# Of the trees that a reader has seen in a listing. Most of them are unpublished by now.
_REMEMBERED_TREE_COUNT = 8


class ImmutableWorkload:
    def __init__(
        self, file_system: FileSystem, recorder: Recorder, root: str, client: int,
        client_count: int, stop_event: threading.Event,
    ) -> None:
        self._file_system = file_system
        self._recorder = recorder
        self._frame_directory = f"{root}/frames"
        self._tree_directory = f"{root}/trees"
        self._staging_directory = f"{root}/staging"
        self._client = client
        self._client_count = client_count
        self._stop_event = stop_event
        self._can_update = False
        self._tree_names: collections.deque[str] = collections.deque(maxlen=_REMEMBERED_TREE_COUNT)

    def run_renderer(self, interval: float) -> None:
        for _ in self._iterate_rounds(interval):
            tokens = create_tokens(_CELL_COUNT)
            self._can_update = self._can_update or self._probe_updates()
            # The remaining tokens are appended through a second open.
            initial_tokens = tokens[:-1] if self._can_update and random.random() < 0.3 else tokens
            self._recorder.record_call(
                FRAME_KEY, "render", lambda: self._render_frame(tokens, len(initial_tokens)),
                frame=self._client, tokens=tokens, initial_tokens=initial_tokens,
            )
            if isinstance(self._file_system, Mount):
                mount = self._file_system
                self._recorder.record_call(
                    UNNAMED_KEY, "use_unnamed", lambda: self._use_unnamed_file(mount, tokens),
                    tokens=tokens,
                )

    def run_publisher(self, library: Library, interval: float) -> None:
        for _ in self._iterate_rounds(interval):
            name = str(create_tokens(1)[0])
            staged_path = f"{self._staging_directory}/{name}"
            path = f"{self._tree_directory}/{name}"
            try:
                self._create_tree(staged_path, int(name))
                library.publish_tree(staged_path)
            except OSError:
                continue
            result, _ = self._recorder.record_call(
                TREE_KEY, "publish", lambda: library.rename_path(staged_path, path), tree=name
            )
            if result == Result.OK and not self._stop_event.wait(random.uniform(0, 4 * interval)):
                self._recorder.record_call(
                    TREE_KEY, "unpublish", lambda: library.unpublish_tree(path), tree=name
                )

    def run_reader(self, interval: float) -> None:
        for _ in self._iterate_rounds(interval):
            frame = random.randrange(self._client_count)
            self._recorder.record_call(
                FRAME_KEY, "view", lambda: self._view_frame(frame, interval), frame=frame
            )
            with contextlib.suppress(OSError):
                self._tree_names.extend([
                    name for name in self._file_system.list_directory(self._tree_directory)
                    if name.isdigit() and name not in self._tree_names
                ])
            if self._tree_names:
                name = random.choice([self._tree_names[-1], random.choice(self._tree_names)])
                self._recorder.record_call(
                    TREE_KEY, "browse", lambda: self._is_tree_complete(name), tree=name
                )

    def _iterate_rounds(self, interval: float) -> Iterator[None]:
        """The first round follows the finalization of an upgrade."""
        is_prepared = False
        while not self._stop_event.wait(random.uniform(0, 2 * interval) if is_prepared else 1):
            if is_prepared:
                yield
                continue
            with contextlib.suppress(OSError):
                self._file_system.create_directories(self._frame_directory)
                self._file_system.set_write_once(self._frame_directory)
                self._file_system.create_directories(self._tree_directory)
                is_prepared = True

    def _probe_updates(self) -> bool:
        """Returns whether a frozen file can be updated, which needs the finalized upgrade."""
        path = f"{self._frame_directory}/probe{create_tokens(1)[0]}"
        with contextlib.suppress(OSError):
            with self._file_system.open_for_rendering(path) as file:
                file.write(b"first")
            if self._file_system.is_frozen(path):
                with self._file_system.open_for_rendering(path, "ab") as file:
                    return bool(file.write(b"second"))
        return False

    def _render_frame(self, tokens: list[int], initial_count: int) -> None:
        path = f"{self._frame_directory}/{self._client}"
        with self._file_system.open_for_rendering(path) as file:
            for token in tokens[:initial_count]:
                file.write(encode_cells(FRAME_KEY, [token], _CELL_BYTES))
        for token in tokens[initial_count:]:
            with self._file_system.open_for_rendering(path, "ab") as file:
                file.write(encode_cells(FRAME_KEY, [token], _CELL_BYTES))

    def _view_frame(self, frame: int, interval: float) -> dict[str, object]:
        is_writable = self._can_update and random.random() < 0.2
        path = f"{self._frame_directory}/{frame}"
        file = self._file_system.open_file(path, "r+b" if is_writable else "rb")
        with contextlib.closing(file):
            def read_cells() -> list[int]:
                data = file.read(2 * _CELL_COUNT * _CELL_BYTES, 0)
                return decode_cells(FRAME_KEY, data, _CELL_BYTES)

            if not isinstance(file, MountFile) or not file.is_frozen():
                return {"cells": read_cells()}
            view: dict[str, object] = {"cells": read_cells()}
            if is_writable:
                with contextlib.suppress(PermissionError):
                    file.write(encode_cells(FRAME_KEY, create_tokens(1), _CELL_BYTES), 0)
                    view["is_overwritten"] = True
            self._stop_event.wait(random.uniform(0, 2 * interval))
            return view | {"later_cells": read_cells()}

    def _use_unnamed_file(self, mount: Mount, tokens: list[int]) -> list[int]:
        with mount.open_unnamed_file(self._frame_directory) as file:
            file.write(encode_cells(UNNAMED_KEY, tokens, _CELL_BYTES))
            data = os.pread(file.fileno(), 2 * _CELL_COUNT * _CELL_BYTES, 0)
            return decode_cells(UNNAMED_KEY, data, _CELL_BYTES)

    def _create_tree(self, path: str, token: int) -> None:
        self._file_system.create_directories(f"{path}/inner")
        for name in _TREE_NAMES:
            with self._file_system.open_for_rendering(f"{path}/inner/{name}") as file:
                file.write(encode_cells(TREE_KEY, [token], _CELL_BYTES))

    def _is_tree_complete(self, name: str) -> bool:
        directory = f"{self._tree_directory}/{name}/inner"
        if sorted(self._file_system.list_directory(directory)) != _TREE_NAMES:
            return False
        file = self._file_system.open_file(f"{directory}/{random.choice(_TREE_NAMES)}", "rb")
        with contextlib.closing(file):
            return decode_cells(TREE_KEY, file.read(2 * _CELL_BYTES, 0), _CELL_BYTES) == [int(name)]


def find_frame_violations(operations: list[Operation]) -> Iterator[str]:
    """`operations` are sorted by their start. The renders of one frame do not overlap."""
    renders = collections.defaultdict(list)
    for render in operations:
        if render.action == "render":
            renders[render.arguments["frame"]].append(render)
    for view in operations:
        if view.action == "view" and view.result == Result.OK:
            if problem := _find_view_problem(view, renders[view.arguments["frame"]]):
                yield f"{problem}: {view}"


def _find_view_problem(view: Operation, renders: list[Operation]) -> str | None:
    cells = view.value["cells"]
    is_frozen = "later_cells" in view.value
    if CORRUPT_TOKEN in cells:
        return "corrupt bytes"
    if is_frozen and (view.value["later_cells"] != cells or "is_overwritten" in view.value):
        return "a frozen file has changed"
    renders = [render for render in renders if render.start <= view.end]
    last_index = max((
        index for index, render in enumerate(renders)
        if render.result == Result.OK and render.end < view.start
    ), default=-1)
    for index, render in enumerate(renders):
        tokens = render.arguments["tokens"]
        if not set(tokens) & set(cells):
            continue
        # The last write of a killed client can follow its successor's truncation.
        if render.result == Result.INTERRUPTED:
            return None
        if index < last_index:
            return "a later render was acknowledged"
        if is_frozen and cells not in (tokens, render.arguments.get("initial_tokens")):
            return "a partial file has frozen"
    if 0 <= last_index == len(renders) - 1 and cells != renders[-1].arguments["tokens"]:
        return "the last render is incomplete"
    return None


def find_tree_violations(operations: list[Operation]) -> Iterator[str]:
    removals = {
        removal.arguments["tree"]: removal for removal in operations
        if removal.action == "unpublish"
    }
    for read in operations:
        if read.action != "browse" or read.result in (*INDETERMINATE_RESULTS, Result.REFUSED):
            continue
        removal = removals.get(read.arguments["tree"])
        if read.result == Result.OK and not read.value:
            yield f"a partial listing or wrong contents: {read}"
        elif read.result != Result.OK and (not removal or read.end < removal.start):
            yield f"a published tree is missing: {read}"
        elif read.result == Result.OK and removal and removal.result == Result.OK:
            if removal.end < read.start:
                yield f"an unpublished tree is visible: {removal}\n{read}"


def find_unnamed_file_violations(operations: list[Operation]) -> Iterator[str]:
    for use in operations:
        if use.result == Result.OK and use.value != use.arguments["tokens"]:
            yield str(use)
