# One transaction mechanism for the namespace

## Problem

`mkdir`, `rmdir`, `link`, rename and the unlink of a spilled file touch several partitions. Which ones is not
known at the start: the inode that a rename replaces is found only by reading the target entry. Readers must never
see half of a mutation, a delete may be acknowledged only once the inode is dead, and writes must never wait.

## Options

Only the chosen options were built, so this comparison is by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Who plans | The handler reads first and sends preconditions. Its errors are then not replicated results, and local mutations need a second implementation | The plan is a pure function of the steps prepared so far. Any partition continues it, and a local mutation is the case with no branch |
| Lock conflicts | Waiting needs deadlock detection across partitions | Abort and retry with jitter, 1 to 64 ms |
| Late messages | Presumed abort: a late prepare after a commit prepares again, and a repeated commit then drops a link twice | Finished branches are remembered below a watermark per coordinator |
| Watermark unit | Transaction ids: an older transaction can reach a participant after a newer one and would be refused | Each visit to a participant gets a new branch id |
| The instant of effect | Blocking writes on a locked inode would tie their 2 s deadline to another partition | The step that changes a link count commits first, while the entries are locked |
| Leases | Replicated leases cost a log entry per lookup | Leader memory; a new leader assumes that everything is leased for one duration |

The costs: a directory rename within a second of a failover waits up to 1.05 s even if nobody holds a lease, and the
lock on directory moves is held while a move waits for leases, so moves of leased directories to another parent run
at about one per second in the whole cluster.

## Priority of commits over deletes

Removals first used the replication layer's background priority. That admits two proposals per partition at a time,
shared with compaction, which caps a cleanup at two files per round trip. They now have their own limit of 16.

## Spill

A spilled file costs its directory's partition six log entries for create and unlink instead of two. With one write
per file, spilling would therefore add load to the partition that it is meant to relieve, hence the minimum of five
commits per file. An on/off rule on the commit rate would oscillate, because spilling removes the load that
triggered it, so the spilled fraction integrates the excess over the other partitions' mean instead.

In the simulation each of three partitions gets more than a fifth of a hot directory's files after 4 s. On a local
cluster, `bench night --directories 1 --rate 1500` with `spill_commit_rate=200` spilled 1,411 creates and verified
every byte. The write rate of one directory against many is not measured: the machine was oversubscribed five times.

## Do the tests notice?

Six bugs were planted, one at a time, and the simulation tests were run.

| Planted bug | Caught by |
|---|---|
| Readers ignore locked entries | Random faults, each of five seeds |
| No locks on directory moves | Random faults, each of six seeds, and a scenario |
| A repeated finish applies again | Random faults |
| A new leader ignores earlier leases | A scenario |
| The coordinator commits its entries before the remote link count | Nothing, at first |
| All branches commit in parallel | Nothing, at first |

The last two need a rename over three partitions, and the workload kept the replaced inode in the coordinator's.
With that changed, one seed of six caught the first and none the second: the window is shorter than a client's round
trip. A scenario now inspects the leaders' state after every simulator event, and catches both. 400 seeds of the
earlier workload passed without a planted bug.

## The renaming client's own lease

An overload history was not linearizable. A mount's rename of a directory took 2.3 s. A library client saw the old name gone, and 60 ms later another
thread on the renaming mount still read a file through it, before the rename had returned. Renames waited only for other clients' leases, and
the renaming client invalidated its cache at the response. The window is normally about a millisecond; a slow leader had made it at least 120 ms.
The flaw is as old as the leases.

| Option | Verdict |
|---|---|
| Always wait for the own lease | Every `rmdir` of `rm -r` would take a second |
| Hide the cached values during the change | Chosen. It is complete for the library, but does not reach the kernel's entries |
| Invalidate the kernel's entry first | The notification needs the parent's lock, which the rename holds |
| No kernel cache for directories | A request per path component |
| Wait for the own lease if another client has had one in the last 2 s | Chosen. Such a change mostly waits anyway |
| Keep the transaction's locks against other clients until the own lease ends | Complete, but it needs a new transaction state on every participant |

A client that has not used the directory for 2 s can therefore still see a mount's change before that mount's other threads do. No promise covers a
call that has not returned, but the history checker is stricter than that and would report it. A review found two gaps in the first fix:
a pending `rmdir` did not hide the directory's attributes, and the table forgot other clients after 1.05 s.

## Log entries per mutation in 0.6.0

| Mutation | Sequential log entries |
|---|---|
| Within one partition | 1 |
| `mkdir`, or create of a spilled file | 3 |
| Rename of a file to another partition, unlink of a spilled file, `rmdir` of a directory in another partition | 5 |
| Rename of a file over one whose entry and inode are in another partition | 8 |

`RemoveEntries` runs the removals of up to 64 files of one directory in one log entry. It skips each name that is remote, locked, leased or refused,
and the client removes those singly. Each name counts against `bulk_removal_rate`. One removal keeps at most two batches in progress per partition.
