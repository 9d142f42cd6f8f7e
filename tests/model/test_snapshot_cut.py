"""A random model of one round of snapshots, with failovers (docs/design/snapshots.md).

A partition is a log that applies its pending entries in order. A failover drops a random suffix of
them and ends every process of that leader. Clients then repeat their requests, and the new leader
continues from the replicated state. Processes are generators, which may be delayed at each yield.
"""

import collections
import dataclasses
import random

import pytest

PARTITION_COUNT = 3
CLIENT_COUNT = 3
OPERATIONS_PER_CLIENT = 6
FAILOVER_PROBABILITY = 0.02
SKIP_PROBABILITY = 0.02
RULES = [
    "prepare_all_before_cut", "refuse_unchecked_mutation", "query_after_arrival",
    "fail_after_skipped_check", "cut_before_decision", "cut_before_branch_commit",
    "use_transaction_cut", "await_transactions",
]


@dataclasses.dataclass
class Partition:
    is_prepared: bool = False
    is_cut: bool = False
    has_failed: bool = False
    # A new leader handles requests before it has applied its predecessor's last entries.
    is_leader_lagging: bool = False
    pending_entries: list = dataclasses.field(default_factory=list)
    # The result of the leader's last query, which a later mutation must not use.
    last_query_result: bool | None = None


@dataclasses.dataclass
class Operation:
    """With a participant, it changes an entry in both partitions and deletes an inode there."""

    coordinator: Partition
    participant: Partition | None
    start_time: int
    end_time: int | None = None
    is_started: bool = False
    is_complete: bool = False
    # Whether the snapshot has the "entry", the "remote_entry" and the "inode" change.
    included_changes: dict = dataclasses.field(default_factory=dict)


class Model:
    def __init__(self, seed, omitted_rule=None):
        self.random = random.Random(seed)
        self.rules = set(RULES) - {omitted_rule}
        self.partitions = [Partition() for _ in range(PARTITION_COUNT)]
        self.operations = []
        self.time = 0
        # The partition whose leader runs each process, or None.
        self.processes = {self.run_client(): None for _ in range(CLIENT_COUNT)}
        self.processes[self.call_leader(self.partitions[0], self.run_round)] = None
        self.round_step = "start"
        self.failover_steps = set()
        self.listed_changes = None

    def run_to_completion(self):
        while self.processes:
            self.time += 1
            partition = self.random.choice(self.partitions)
            if self.random.random() < FAILOVER_PROBABILITY:
                self.replace_leader(partition)
            elif partition.pending_entries and self.random.random() < 0.5:
                partition.is_leader_lagging = False
                partition.pending_entries.pop(0)()
            elif next(process := self.random.choice(list(self.processes)), True):
                del self.processes[process]

    def replace_leader(self, partition):
        self.failover_steps.add((self.round_step, partition is self.partitions[0]))
        partition.is_leader_lagging = True
        del partition.pending_entries[self.random.randint(0, len(partition.pending_entries)):]
        self.processes = {process: leader for process, leader in self.processes.items()
                          if leader is not partition}

    def call_leader(self, partition, handler, *arguments):
        results = []

        def run_handler():
            results.append((yield from handler(partition, *arguments)))

        while not results:
            self.processes[process := run_handler()] = partition
            while process in self.processes:
                yield
        return results[0]

    def propose_entry(self, partition, apply_entry, *arguments):
        results = []
        partition.pending_entries.append(lambda: results.append(apply_entry(partition, *arguments)))
        while not results:
            yield
        return results[0]

    def run_client(self):
        for _ in range(OPERATIONS_PER_CLIENT):
            coordinator, participant = self.random.sample(self.partitions, 2)
            operation = Operation(coordinator, self.random.choice([None, participant]), self.time)
            self.operations.append(operation)
            yield from self.call_leader(coordinator, self.handle_mutation, operation)
            operation.end_time = self.time

    def handle_mutation(self, partition, operation):
        while not operation.is_started:
            check = None
            if self.needs_check(partition) and not partition.is_leader_lagging:
                check = yield from self.query_cut(partition)
            yield from self.propose_entry(partition, self.apply_mutation, operation, check)
        if "entry" not in operation.included_changes:
            is_participant_cut = yield from self.call_leader(
                operation.participant, self.propose_entry, lambda participant: participant.is_cut)
            yield from self.propose_entry(
                partition, self.apply_decision, operation, is_participant_cut)
        if not operation.is_complete:
            yield from self.call_leader(
                operation.participant, self.propose_entry, self.apply_branch_commit, operation)
            yield from self.propose_entry(
                partition, lambda _: setattr(operation, "is_complete", True))

    def needs_check(self, partition):
        return (partition is not self.partitions[0] and partition.is_prepared
                and not partition.is_cut and not partition.has_failed)

    def query_cut(self, partition):
        if self.random.random() < SKIP_PROBABILITY:
            return "skipped"
        if "query_after_arrival" in self.rules or partition.last_query_result is None:
            yield
            partition.last_query_result = self.partitions[0].is_cut
        is_cut = partition.last_query_result
        yield
        return "cut" if is_cut else "uncut"

    def apply_mutation(self, partition, operation, check):
        partition.is_cut |= check == "cut"
        if operation.is_started:
            return
        if self.needs_check(partition):
            if check is None and "refuse_unchecked_mutation" in self.rules:
                return
            partition.has_failed = check == "skipped" and "fail_after_skipped_check" in self.rules
        operation.is_started = True
        if operation.participant is None:
            self.apply_decision(partition, operation, is_participant_cut=False)
            operation.is_complete = True

    def apply_decision(self, partition, operation, is_participant_cut):
        partition.is_cut |= is_participant_cut and "cut_before_decision" in self.rules
        operation.included_changes.setdefault("entry", not partition.is_cut)
        # An inode that the branch has created after its cut.
        operation.included_changes.setdefault(
            "dangling_entry", is_participant_cut and not partition.is_cut)

    def apply_branch_commit(self, partition, operation):
        changes = operation.included_changes
        partition.is_cut |= not changes["entry"] and "cut_before_branch_commit" in self.rules
        uses_earlier_cut = changes["entry"] and "use_transaction_cut" in self.rules
        changes.setdefault("remote_entry", uses_earlier_cut or not partition.is_cut)
        changes.setdefault("inode", not partition.is_cut)

    def report_cut(self, partition):
        yield from self.propose_entry(partition, setattr, "is_cut", True)
        while "await_transactions" in self.rules and any(
                operation.coordinator is partition and operation.included_changes.get("entry")
                and not operation.is_complete for operation in self.operations):
            yield
        return partition.has_failed

    def run_round(self, catalog):
        self.round_step = "prepare"
        if not catalog.is_cut and "prepare_all_before_cut" in self.rules:
            for partition in self.partitions:
                yield from self.call_leader(
                    partition, self.propose_entry, setattr, "is_prepared", True)
        self.round_step = "cut"
        yield from self.propose_entry(catalog, setattr, "is_cut", True)
        self.round_step = "report"
        has_failed = False
        for partition in self.partitions:
            has_failed |= yield from self.call_leader(partition, self.report_cut)
        self.round_step = "finish"
        yield from self.propose_entry(catalog, self.apply_listing, has_failed)
        self.round_step = "done"

    def apply_listing(self, catalog, has_failed):
        if not has_failed and self.listed_changes is None:
            self.listed_changes = self.list_included_changes()

    def list_included_changes(self):
        return [{name for name, is_included in operation.included_changes.items() if is_included}
                for operation in self.operations]

    def find_violations(self):
        if self.listed_changes is None:
            return
        final_changes = self.list_included_changes()
        if sum(map(len, final_changes)) != sum(map(len, self.listed_changes)):
            yield "S6: the snapshot changed after it was listed"
        last_start_time = max(
            (operation.start_time for operation in self.operations
             if operation.included_changes["entry"]), default=0)
        for operation, changes in zip(self.operations, final_changes, strict=True):
            if not changes and operation.end_time <= last_start_time:
                yield "S1: the snapshot lacks a change that preceded one that it has"
            if changes and operation.participant and not changes >= {"entry", "remote_entry"}:
                yield f"S6: the snapshot has only {changes} of a transaction"
            if "dangling_entry" in changes:
                yield "S6: the snapshot has an entry without its inode"


def test_listed_snapshot_is_consistent_with_failovers_in_every_step():
    listed_counts = collections.Counter()
    for seed in range(1500):
        model = Model(seed)
        model.run_to_completion()
        assert not list(model.find_violations()), f"seed={seed}"
        if model.listed_changes is not None:
            listed_counts.update(model.failover_steps)
    for step in ["prepare", "cut", "report", "finish"]:
        assert min(listed_counts[step, False], listed_counts[step, True]) >= 10


@pytest.mark.parametrize("omitted_rule", RULES)
def test_omitting_any_rule_gives_a_violation(omitted_rule):
    for seed in range(5000):
        model = Model(seed, omitted_rule)
        model.run_to_completion()
        if list(model.find_violations()):
            return
    pytest.fail("no seed gives a violation")
