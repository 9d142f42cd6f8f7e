# Model-checking write leases

The first sections are about the proposal, and [the models](#the-models) now describe [what was built](../decisions/write-leases.md). The proposal's fence and its drop rules hold. Three of its rules have counterexamples, and four
more cases lose a write unless the rules say more. With the corrections below, spin finds no violation.

## Problem and proposal

A write takes two rounds. On 30 storage machines at 7,500 writes/s, a minimal program has a p50 of 29.6 ms with two and
18.2 ms with one. [The overlapped commit](overlapped-commit.md) was undecidable with one silent node, so this proposal was
checked before any code.

| Step | Proposed rule |
|---|---|
| Grant | The lease is replicated with the inode, and stores its segments' offsets, nodes and tokens |
| Append | Each shard has a header with length, lease and sequence. The holder acknowledges at 12 durable shards with the lease's tokens, once the file's earlier writes are acknowledged |
| Batch | One log entry commits a run of appends, and renews or releases the lease. Renewing with a new token voids that node's responses for uncommitted writes |
| Fallback | Without 12 such responses, a two-round commit carries (lease, sequence). The first settlement wins, and stores the final sequence in the holder's session. Refusing a write voids its successors' offsets |
| Recall | Before another client uses the file, the holder commits and releases |
| Revocation | The leader logs it, fences the segments, and commits stripes in order up to the first that is dropped |
| Fence | Replaces the node's token (random incarnation, fence count) and lists its ranges, atomically |
| Recovery | Drop if 3 *continuous* nodes lack the stripe: nodes with the stored incarnation and no dropped block. Else, with 10 readable shards, rebuild to 12 or on all nodes that answer, and commit. Else drop if holders and silent nodes are fewer than 10. Else wait |

| Invariant | Assertion |
|---|---|
| L1. No leased write that starts after a recall or revocation has completed is acknowledged | `is_later_write_fenced` |
| L2. An acknowledged write survives its client, any 2 nodes, and a power loss of everything | `is_acknowledged_write_kept`, `is_write_durable` |
| L3. A write that returned a definite error never appears | `is_refused_write_invisible` |
| L5. A write applies once | `is_write_applied_once`, `is_offset_correct` |
| Recovery need not wait while at most 2 nodes are silent or not continuous | `is_recovery_decidable` |

## Counterexamples to the proposed rules

Each is spin's shortest trace on a 2+2 code, restated for 10+4. The name selects the variant.

**1. Recovery commits with fewer than 12 shards** (`COMMIT_ON_ANSWERING_NODES`). A stripe reaches 10 nodes, the other 4 are
silent, and recovery commits it. The holder was only paused, and asks for the result. Success breaks P1 and L2, an error breaks
L3, and `outcome_unknown` is not allowed while the partition answers. One more loss makes the visible bytes unreadable.

*Rule: commit only at 12 durable shards; otherwise wait.* The cost is that the file's tail waits with 3 or 4 silent nodes,
until they return or their fragments are relocated. A live holder ends the wait with its release. That cost broke P1 for a write on exactly 12 nodes,
so the code now commits after 2 s, and such a holder gets `outcome_unknown`. The flawed variant is now `ACKNOWLEDGE_INCOMPLETE_WRITE`.

**2. A fallback wins the race with recovery** (`RENEW_DURING_REVOCATION`). Write 1 lacks its quorum and falls back. Write 2
has 12 valid responses, and waits for write 1. The leader revokes, fences, drops write 1 and so never examines write 2. The
fallback applies before recovery's entry, as the first settlement. The holder acknowledges write 1, and then write 2.
Recovery's entry ends the lease without write 2.

*Rule: once the revocation is logged, no batch or fallback applies.* Only an entry that ends the lease does: recovery's or the
holder's release, whichever is first. Other requests are answered with the final sequence.

**3. A dropped write is repeated instead of refused** (`KEEP_SUCCESSOR_OFFSETS`). As above, but recovery's entry is first. Write 1
is beyond the final sequence, and succeeds as an ordinary append. Nothing was refused, so write 2 is acknowledged on its
responses from before the fence, and never applies.

*Rule: a holder that learns of the lease's end voids the responses and offsets of all unacknowledged writes before it returns any
result.* Those up to the final sequence succeed. The others are refused, or repeated without the lease.

## Cases that the proposal leaves open

**4. When a renewal voids responses** (`VOID_AT_CONFIRMATION`, `RENEW_WITHOUT_COMMIT`). One of a write's 12 nodes responds and is
rolled back. The holder acknowledges the write while a renewal with that node's new token is in flight, or acknowledged it
earlier and left it out of the batch. The node is continuous again, so 3 continuous nodes lack an acknowledged write.

*Rule: the old token stops counting when the renewal is sent, and the new one counts once it is confirmed. A renewal that changes a
token commits every write acknowledged so far.* A size limit must not split such a batch.

**5. A write is in flight at the release** (`ACKNOWLEDGE_DURING_RELEASE`). A release involves no fence, so the write still gets 12
valid responses. It is acknowledged, and no entry commits it. L1 does not forbid this, because the write started earlier.

*Rule: the holder stops acknowledging on responses before it sends the release.*

**6. The recall overtakes the grant** (`FORGET_EARLY_RECALL`). The client releases a lease that it does not know yet. The grant
then arrives, and its tokens are valid.

*Rule: a client ignores the grant of a lease that it has released.*

**7. A node cannot locate a shard that it holds**. The code searches for headers instead, so this model was removed. Headers suffice only if
every durable range starts at one. An unfinished rebuild can leave the end of another file's shard, without its header, directly
before the leased shard. Three such nodes are continuous and report an acknowledged stripe absent.

*Rule: a node with bytes that it cannot attribute to a stripe counts as silent. The leader applies a boundary from any node to
the ranges of all.* The first half alone is safe, but can wait with no more than 2 failed nodes.

## A limit that remains

A restart counts as a failure until the next renewal. After a power loss of everything no node is continuous, so a stripe with 9
holders and **one** silent node makes its file wait (`ONLY_SILENT_NODES_ARE_FAILED`). That is the overlapped commit's undecidable
case, but it now needs a silent holder and at least 3 nodes that are silent or not continuous.
The implementation [ends that wait](../decisions/history-checker.md#a-recovery-without-a-bound) once one or two silent nodes are dead. The models lack that rule.

## The models

`python3 -m pytest tests/model/test_write_leases.py` checks the two models, the limit above, and that each of 36 flawed variants violates its
expected assertion: those above, and planted bugs in the tokens, renewals, the fence, the recall, the recovery rule, hedging, deletes and refusals.

| Model | Covers | In the test | Run once, also without a violation |
|---|---|---|---|
| `lease_fence.pml` | One write on every node: known and unknown tokens, rollback, lost bytes, power loss, renewals, leader changes, the decision | 2+2, 1 loss, 1 other token change | Only for the proposal: 3 token changes, 3+2, and 3+4 with 2 losses |
| `lease_settlement.pml` | Hedged copies, reordered renewals that change segments and start offsets, recall, revocation, another writer, a delete | 1 write and 2 renewals; 2 and 1 | 2 writes and 2 renewals: 19.9 million states |

The first fence model had unbounded restarts and a separate state for a shard that awaits its sync. It was stopped at 4 million
states. A correct node does nothing observable in that state, so only the flawed variants keep it.

Not checked:

- Time, and so L3's condition on `outcome_unknown`; reclamation, backups, session expiry, relocation, and a second lease on the file.
- The composition. The settlement model assumes the fence model's result, and the fence model assumes that a node locates its shard.
- Raft: the log is assumed to be linearizable.
- A rollback that keeps the process's memory, such as a resumed snapshot of a running virtual machine. It [revives a token](../bugs/revived-fence-token.md).
