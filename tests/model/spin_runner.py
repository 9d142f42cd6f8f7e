"""Runs an exhaustive spin search of a Promela model in this directory."""

import re
import subprocess
from pathlib import Path


def find_violation(model_name, definitions, output_directory):
    """Returns the assertion that a counterexample violates, or None after a complete search.

    `definitions` holds preprocessor definitions, NAME or NAME=VALUE, separated by spaces. A model
    names an assertion by asserting one variable. `output_directory` receives the verifier and the
    trail of a counterexample.
    """
    def run_command(*command):
        return subprocess.check_output(command, cwd=output_directory, text=True)

    run_command("spin", *(f"-D{definition}" for definition in definitions.split()), "-a",
                Path(__file__).parent / model_name)
    run_command("cc", "-O1", "-w", "-DSAFETY", "-o", "pan", "pan.c")
    output = run_command("./pan", "-m100000", "-w22", "-n")
    print(output)
    assert "max search depth too small" not in output
    if violation := re.search(r"assertion violated (\w+)", output):
        return violation[1]
    assert "errors: 0" in output and "Search not completed" not in output
    return None
