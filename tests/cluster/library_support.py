"""Access to the built Python module, in the test's process and in separate ones."""

import subprocess
import sys

from local_cluster import BUILD_DIRECTORY

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))
import quorumfs  # noqa: E402, F401


def run_python_program(cluster, program, *arguments, timeout=180, stderr=None):
    """Return the standard output of a program that must succeed."""
    environment = {"PYTHONPATH": BUILD_DIRECTORY / "python", "QUORUMFS_CONFIG": cluster.config_path}
    return subprocess.check_output([sys.executable, "-c", program, *map(str, arguments)],
                                   env=environment, timeout=timeout, stderr=stderr, text=True)
