"""A pytest plugin that starts the longest tests first, by their durations in earlier runs."""

import json
import os
import tempfile
from collections import defaultdict
from pathlib import Path

import pytest
from xdist.scheduler import LoadScheduling

DEFAULT_TEST_SECONDS = 5.0
MAX_BATCH_SECONDS = 30.0


def get_durations_path() -> Path:
    """The file is outside the checkout, so that a new clone finds it."""
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    return cache_directory / "quorumfs/test-durations.json"


def read_durations() -> dict[str, float]:
    try:
        return json.loads(get_durations_path().read_text())
    except (FileNotFoundError, json.JSONDecodeError):
        return {}


def make_batches(test_ids: list[str], durations: dict[str, float]) -> list[list[int]]:
    """Return batches of indexes of test_ids, the longest first.

    A batch has consecutive tests of one file, so that they share its module's fixtures.
    """
    batches: list[list[int]] = []
    batch_seconds: list[float] = []
    previous_file_name = None
    for index, test_id in enumerate(test_ids):
        file_name = test_id.partition("::")[0]
        seconds = durations.get(test_id, DEFAULT_TEST_SECONDS)
        if file_name != previous_file_name or batch_seconds[-1] + seconds > MAX_BATCH_SECONDS:
            batches.append([])
            batch_seconds.append(0)
        batches[-1].append(index)
        batch_seconds[-1] += seconds
        previous_file_name = file_name
    return [batch for _, batch in sorted(zip(batch_seconds, batches), key=lambda pair: -pair[0])]


class LongestFirstScheduling(LoadScheduling):
    def schedule(self) -> None:
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection = next(iter(self.node2collection.values()))
            batches = make_batches(self.collection, read_durations())
            self.batch_sizes = {batch[0]: len(batch) for batch in batches}
            self.pending = [index for batch in batches for index in batch]
            for node in self.nodes:
                self.send_batch(node)
        for node in self.nodes:
            self.check_schedule(node)

    def check_schedule(self, node, duration: float = 0) -> None:
        if node.shutting_down:
            return
        # A worker starts a test only when it knows the next one, or that there is none.
        while self.pending and len(self.node2pending[node]) < 2:
            self.send_batch(node)
        if not self.pending:
            node.shutdown()

    def send_batch(self, node) -> None:
        if self.pending:
            # The remaining tests of a crashed worker return one by one.
            self._send_tests(node, self.batch_sizes.pop(self.pending[0], 1))


class DurationRecorder:
    def __init__(self) -> None:
        self.durations: dict[str, float] = defaultdict(float)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self.durations[report.nodeid] += report.duration

    def pytest_sessionfinish(self) -> None:
        path = get_durations_path()
        path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=path.parent, delete=False) as file:
            json.dump(read_durations() | self.durations, file, indent=0)
        os.replace(file.name, path)


def pytest_xdist_make_scheduler(config: pytest.Config, log) -> LongestFirstScheduling:
    config.pluginmanager.register(DurationRecorder())
    return LongestFirstScheduling(config, log)
