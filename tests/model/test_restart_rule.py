"""Checks the Raft restart rule exhaustively with spin, and that each flawed variant is detected."""

import pytest

from spin_runner import find_violation

MODEL = "restart_rule.pml"
LOST_ENTRY = "is_committed_entry_kept"
TWO_LEADERS = "has_one_leader_per_term"
REPLACED_VOTERS = "VOTER_COUNT=7 OLD_DISK_COUNT=3 REPLACED_COUNT=3"


@pytest.mark.parametrize("definitions", [
    "",
    "ELECTION_TERM=2",
    "VOTER_COUNT=5",
    "VOTER_COUNT=5 ELECTION_TERM=2",
    "VOTER_COUNT=5 WITH_RIVAL",
    "VOTER_COUNT=5 WITH_RIVAL ELECTION_TERM=2",
    "VOTER_COUNT=6 ENTRY_REMOVES_VOTER",
    "POLL_SIZE=5 OLD_DISK_COUNT=1",
    REPLACED_VOTERS,
])
def test_rule_has_no_counterexample(definitions, tmp_path):
    assert find_violation(MODEL, definitions, tmp_path) is None


@pytest.mark.parametrize("definitions, expected_violation", [
    ("POLL_SIZE=5", LOST_ENTRY),
    (f"{REPLACED_VOTERS} WITHOUT_MAP_VERIFICATION", LOST_ENTRY),
    ("VOTER_COUNT=5 POLL_SIZE=3 WITH_RIVAL", TWO_LEADERS),
    ("VOTER_COUNT=6 POLL_SIZE=4 ENTRY_REMOVES_VOTER", LOST_ENTRY),
    ("VOTER_COUNT=5 WITHOUT_FENCE", LOST_ENTRY),
    ("VOTER_COUNT=5 WITHOUT_POSITION_BOUND", LOST_ENTRY),
    ("VOTER_COUNT=5 WITHOUT_PRE_VOTE WITH_RIVAL", TWO_LEADERS),
    ("VOTER_COUNT=5 VOTE_IN_FENCED_TERM WITH_RIVAL ELECTION_TERM=2", TWO_LEADERS),
    ("VOTER_COUNT=5 RECOVERY_BY_HEARTBEAT WITH_RIVAL ELECTION_TERM=2", TWO_LEADERS),
    ("VOTER_COUNT=5 RECOVERY_BY_HEARTBEAT ELECTION_TERM=2", LOST_ENTRY),
])
def test_flawed_variant_has_counterexample(definitions, expected_violation, tmp_path):
    assert find_violation(MODEL, definitions, tmp_path) == expected_violation


def test_voter_can_vote_after_its_poll(tmp_path):
    assert find_violation(MODEL, "EXPECT_NO_VOTE_AFTER_POLL", tmp_path) == "is_poll_unused"
