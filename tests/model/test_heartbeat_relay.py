"""Checks heartbeats through relays exhaustively with spin, and that each omission is detected."""

import pytest

from spin_runner import find_violation

MODEL = "heartbeat_relay.pml"
ONE_TERM = "MAX_TABLE_ID=1"
TWO_CHANGES_IN_ONE_TERM = f"{ONE_TERM} CHANGE_COUNT=2"


@pytest.mark.parametrize("definitions", ["", TWO_CHANGES_IN_ONE_TERM])
def test_lease_implies_knowledge_of_all_acknowledged_changes(definitions, tmp_path):
    assert find_violation(MODEL, definitions, tmp_path) is None


@pytest.mark.parametrize("definitions", [
    f"{ONE_TERM} WITHOUT_ANNOUNCEMENT",
    f"{ONE_TERM} WITHOUT_AWAITED_CLIENTS",
    f"{ONE_TERM} WITHOUT_GAP_CHECK",
    f"{ONE_TERM} WITHOUT_NEXT_ROUND",
    "WITHOUT_RANDOM_SEQUENCE",
    "WITHOUT_READ_BARRIER",
    f"{ONE_TERM} WITHOUT_REVOKED_CLIENTS",
    f"{ONE_TERM} WITHOUT_SEND_TIME",
    "WITHOUT_WAIT_AFTER_ELECTION",
    "WITHOUT_WAIT_AFTER_RESTORE",
    f"{TWO_CHANGES_IN_ONE_TERM} WITHOUT_WAIT_AFTER_TIMEOUT",
])
def test_omitted_rule_has_counterexample(definitions, tmp_path):
    assert find_violation(MODEL, definitions, tmp_path) == "is_change_known"


def test_relay_renews_a_lease_after_an_election_and_another_revocation(tmp_path):
    assert find_violation(MODEL, "EXPECT_NO_RELAYED_LEASE", tmp_path) == "is_relay_unused"
