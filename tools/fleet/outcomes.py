"""The verdict on a target, and the omissions that several targets have in common."""

from typing import NamedTuple

from fleet.formatting import format_list
from fleet.results import StepResult

SIDE_REPORTS = {"night": ("cleanup",), "reads": ("lookups", "texture")}


class Outcome(NamedTuple):
    measurement: str
    # None if the measurement has no limit.
    is_met: bool | None
    # What the run lacked. With any, a target can be missed but not met.
    omissions: list[str] = []

    def get_verdict(self) -> str:
        if self.is_met is False:
            return "**missed**"
        if self.omissions:
            return f"**incomplete**: {format_list(dict.fromkeys(self.omissions))}"
        return "met" if self.is_met else "-"


class MissingStepError(Exception):
    """The run has no result of the step that the argument names."""


def find_last_load(run: list[StepResult], step: str) -> StepResult:
    for result in reversed(run):
        if result.step == step and "load" in result.reports:
            return result
    raise MissingStepError(step)


def list_load_omissions(result: StepResult) -> list[str]:
    names = ["load", *SIDE_REPORTS.get(result.step, ())]
    return [f"{count} {name} reports of the {result.step} are missing" for name in names
            if result.load_start_time and (count := result.count_missing_reports(name))]


def list_slow_omissions(night: StepResult) -> list[str]:
    return [] if "slow" in night.reports else ["no delays were injected"]
