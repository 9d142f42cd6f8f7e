"""Checks heartbeats through relays exhaustively with spin, and that each omission is detected."""

import pytest

from spin_runner import find_violation

MODEL = "heartbeat_relay.pml"


def test_lease_implies_knowledge_of_all_acknowledged_changes(tmp_path):
    assert find_violation(MODEL, "", tmp_path) is None


@pytest.mark.parametrize("definition", [
    "WITHOUT_ANNOUNCEMENT",
    "WITHOUT_AWAITED_CLIENTS",
    "WITHOUT_GAP_CHECK",
    "WITHOUT_NEXT_ROUND",
    "WITHOUT_RANDOM_SEQUENCE",
    "WITHOUT_READ_BARRIER",
    "WITHOUT_REVOKED_CLIENTS",
    "WITHOUT_SEND_TIME",
    "WITHOUT_WAIT_AFTER_ELECTION",
    "WITHOUT_WAIT_AFTER_RESTORE",
])
def test_omitted_rule_has_counterexample(definition, tmp_path):
    assert find_violation(MODEL, definition, tmp_path) == "is_change_known"


def test_relay_renews_a_lease_after_an_election_and_another_revocation(tmp_path):
    assert find_violation(MODEL, "EXPECT_NO_RELAYED_LEASE", tmp_path) == "is_relay_unused"
