"""A pytest plugin that repeats tests under load, to find those that fail now and then."""

import subprocess

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--repeat-under-load", type=int, default=0, metavar="COUNT",
                     help="run each test COUNT times, beside a busy process in each worker")


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    if repeat_count := metafunc.config.getoption("repeat_under_load"):
        metafunc.fixturenames.append("repetition_index")
        metafunc.parametrize("repetition_index", range(repeat_count))


@pytest.fixture(scope="session", autouse=True)
def start_busy_process(request: pytest.FixtureRequest) -> None:
    """In a session of its own, it takes up to half of a worker's two CPUs."""
    if request.config.getoption("repeat_under_load"):
        process = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", "sh", "-c", "while :; do :; done"],
            start_new_session=True)
        request.addfinalizer(process.wait)
        request.addfinalizer(process.kill)
