# Journal

An entry describes the code at the time of its writing. The manual in `docs/` describes the present.
`tools/index_journal.py` writes this page.

## Decisions

The options for a design, their measurements, and the choice.

- [Adding partitions to a running cluster](decisions/adding-partitions.md)
- [Replacing the overload heuristics](decisions/admission-control.md)
- [Backfill: how debt is found, ordered and moved](decisions/backfill-scheduling.md)
- [The priority of background work](decisions/background-priority.md)
- [The block cache follows the live data](decisions/block-cache.md)
- [Bound background work per node](decisions/bounded-background-work.md)
- [Bursts below the capacity, and more clients than the capacity](decisions/bursts-and-backoff.md)
- [CI: concurrent stages, isolated workers and a cached linter](decisions/ci-time.md)
- [One session per client and partition](decisions/client-sessions.md)
- [Getting the cluster map to 4,000 processes](decisions/cluster-map-distribution.md)
- [Keeping other work off the commit loop](decisions/commit-loop.md)
- [Compaction: when to rewrite, and in what units](decisions/compaction-policy.md)
- [Bursts of connections](decisions/connection-bursts.md)
- [Connection setup: DNS, handshake floods and TCP timeouts](decisions/connection-setup.md)
- [Credentials: derived keys, and ids that contain a map version](decisions/credentials.md)
- [The client's data path](decisions/data-path.md)
- [Datagrams for small shards](decisions/datagrams.md)
- [Slow-node defences in a busy cluster](decisions/defences-under-load.md)
- [Scheduling a disk by class](decisions/disk-scheduling.md)
- [The [experiment] section](decisions/experiment-section.md)
- [Storing extents in runs](decisions/extent-runs.md)
- [An SSD for young data](decisions/fast-disk.md)
- [Speed of the file commands and the Python module](decisions/file-commands-and-libraries.md)
- [The fleet procedure measures mounts beside a floor](decisions/fleet-on-mounts.md)
- [Changes through relays](decisions/forwarded-changes.md)
- [`fsck` by sequential scans](decisions/fsck-scans.md)
- [Restarting on a full file system](decisions/full-file-system.md)
- [Heartbeats through relays](decisions/heartbeat-relays.md)
- [The history checker](decisions/history-checker.md)
- [Caches for hot data](decisions/hot-data-caches.md)
- [Isolating a hung disk](decisions/hung-disks.md)
- [Write-once trees, published trees and temporary files](decisions/immutable-trees.md)
- [Incremental backups, and interrupted restores](decisions/incremental-backups.md)
- [Pacing the storage journal](decisions/journal-pacing.md)
- [Large transfers and small-file reads](decisions/large-transfers.md)
- [The pipeline of a large write](decisions/large-write-pipeline.md)
- [Followers take over from a slow leader](decisions/leader-takeover.md)
- [Removal of write leases and of read leases on files](decisions/lease-removal.md)
- [Checking locks in the log](decisions/lock-fencing.md)
- [Two rules for mapped pages](decisions/mapped-pages.md)
- [Pacing the swaps of merging and compaction](decisions/merge-pacing.md)
- [The stored size of metadata](decisions/merging-aged-files.md)
- [What a metadata backup must contain, and what a restore must undo](decisions/metadata-backup.md)
- [Cache misses off the Raft loop](decisions/metadata-cache-misses.md)
- [An extent map with bounded work per command](decisions/metadata-extent-map.md)
- [One transaction mechanism for the namespace](decisions/metadata-transactions.md)
- [Rules for the mount's callers](decisions/mount-caller-rules.md)
- [Killing the users of a mount during an outage](decisions/mount-killability.md)
- [Repeating writes on the mount](decisions/mount-retries.md)
- [Kernel round trips and metadata requests on the mount](decisions/mount-round-trips.md)
- [System calls other than read and write on the mount](decisions/mount-system-calls.md)
- [A new process takes over the FUSE connection and the client's identity](decisions/mount-takeover.md)
- [One path for mutations, and one service per partition](decisions/mutation-path.md)
- [Nodes that are not what they claim](decisions/node-identity.md)
- [How a node uses its cores](decisions/node-threads.md)
- [0.8.0 runs only beside 0.7.0](decisions/oldest-peer-release.md)
- [Keeping deleted files for their readers](decisions/open-file-claims.md)
- [Three outages that the invariants require](decisions/outages-that-the-invariants-require.md)
- [Overload, bulk deletes and the client's CPU](decisions/overload.md)
- [Keeping repair from spreading corruption](decisions/parity-verification.md)
- [Node ids follow from the inode id, so that file handles persist](decisions/persistent-file-handles.md)
- [POSIX ACLs as inode attributes](decisions/posix-acls.md)
- [Only proof may discard data](decisions/proof-before-deletion.md)
- [Searching for queued appends only when a queue lasts](decisions/queue-searches.md)
- [Rack maintenance](decisions/rack-maintenance.md)
- [Restarting a replica whose disk may be old](decisions/raft-restart-rule.md)
- [When a Raft round starts](decisions/raft-rounds.md)
- [Replacing a slow leader](decisions/raft-slow-leader.md)
- [Congestion control for reads](decisions/read-congestion-control.md)
- [Read leases](decisions/read-leases.md)
- [The cost of validating every read](decisions/read-validation.md)
- [Rebalancing, writable space and low-space reclamation](decisions/rebalancing.md)
- [Marking without all partitions](decisions/referring-partitions.md)
- [The mount polls the mount tables for bind mounts and nested mounts](decisions/related-mounts.md)
- [Where large files and repairs go](decisions/repair-placement.md)
- [Reserve space for backfill and repair](decisions/repair-reserve.md)
- [Copying the replica of a large, busy partition](decisions/replica-copies.md)
- [Reported redundancy](decisions/reported-redundancy.md)
- [The controller resumes an interrupted namespace repair](decisions/resuming-the-namespace-repair.md)
- [A backup retains only the segments that it refers to](decisions/retention-scopes.md)
- [Runtime, cancellation and RPC](decisions/runtime-and-rpc.md)
- [Read-ahead across a numbered sequence](decisions/sequence-prefetch.md)
- [Replacing voters that stay slow, and balancing leaders by load](decisions/slow-voter-replacement.md)
- [The small-write path](decisions/small-write-path.md)
- [Snapshot diffs and mirrors](decisions/snapshot-diff-and-mirror.md)
- [Snapshots of volumes](decisions/snapshots.md)
- [Large shards: journal and copy, or write once](decisions/storage-large-shards.md)
- [Storage layout: write-once pages, partial blocks in the index](decisions/storage-layout.md)
- [Stragglers: quorum, avoidance and hedging](decisions/stragglers.md)
- [One tree copy for `put`, `get` and the restore of a path](decisions/tree-copy.md)
- [Verify sealed data without probing it](decisions/verifying-sealed-data.md)
- [The version gate](decisions/version-gate.md)
- [Volumes, quotas and batched tree removal](decisions/volumes.md)
- [Watcher records](decisions/watcher-records.md)
- [Dividing the write deadline](decisions/write-deadline.md)
- [Write leases](decisions/write-leases.md)
- [Writeback on the mount](decisions/writeback.md)

## Experiments

Measurements and prototypes, including those that failed.

- [The baseline](experiments/baseline.md)
- [How the benchmarks generate and verify load](experiments/benchmark-method.md)
- [First runs of `bench cleanup` and `bench backfill`](experiments/cleanup-and-backfill-runs.md)
- [The cost of a client](experiments/client-count.md)
- [Measured costs of the components, up to 0.5.0](experiments/component-costs.md)
- [pjdfstest, fsx and real programs on a mount of 0.6.0](experiments/conformance.md)
- [What the fixes and the restructuring of 0.6.0 cost a write](experiments/cost-of-the-0.6.0-restructuring.md)
- [What the fixes of 0.7.0 cost](experiments/cost-of-the-0.7.0-fixes.md)
- [Processor time per write](experiments/cpu-per-write.md)
- [Earlier figures on one host](experiments/earlier-one-host-figures.md)
- [Final checks of 0.6.0](experiments/final-checks-0.6.0.md)
- [Final checks of 0.7.0](experiments/final-checks-0.7.0.md)
- [Fleet figures up to 0.4.0](experiments/fleet-figures-up-to-0.4.0.md)
- [A tool for the fleet procedure](experiments/fleet-procedure.md)
- [Runs at fleet size](experiments/fleet-runs.md)
- [The night at full size](experiments/full-size-night.md)
- [Where the time goes at full size, on mounts (0.7.0)](experiments/full-size-on-mounts.md)
- [Results of the history checker for 0.4.0 and 0.5.0](experiments/history-checker-results.md)
- [Four leads on mappings and sizes](experiments/leads-on-mappings.md)
- [3,000 mounts on one directory or file](experiments/many-mounts.md)
- [Appends to a file that 3,000 mounts have open](experiments/many-watchers.md)
- [Small operations through one mount](experiments/mount-throughput.md)
- [The final figures of 0.6.0 on one host](experiments/one-host-figures-0.6.0.md)
- [The floors of real programs in ordinary trees](experiments/ordinary-tree-floors.md)
- [Overlapping the commit with the shards](experiments/overlapped-commit.md)
- [Which planted bugs the oracles find](experiments/planted-bugs.md)
- [What a commit costs on nine replicas](experiments/raft-commit-cost.md)
- [Real programs against CephFS](experiments/real-programs.md)
- [Reclamation and write latency](experiments/reclamation-latency.md)
- [The shard round on separate machines](experiments/shard-round-on-separate-machines.md)
- [Round trips of `tar x` and `cp -a`](experiments/small-file-copies.md)
- [The takeover and the peak on 30 storage machines](experiments/takeover-on-separate-machines.md)
- [Takeovers on machines with CPU steal](experiments/takeovers-under-cpu-steal.md)
- [The night at a tenth of its size, after the first changes of 0.8.0](experiments/tenth-of-0.8.0.md)
- [Where the time goes](experiments/where-the-time-goes.md)
- [Model-checking write leases](experiments/write-lease-model.md)
- [Write performance of 0.3.0 to 0.5.0 on one machine, with and without write leases](experiments/write-performance-0.4.0.md)
- [Timelines of one write](experiments/write-timeline.md)

## Reviews

Model-labelled reviews of designs and tests.

- [Review of the changed tests and promises, 909822ae to 4683abaf](reviews/changed-tests-of-0.7.0.md)
- [Review of the changed tests, 3b7592b to 482ba17](reviews/changed-tests-review.md)
- [Attempts to break extent runs, paced merging and updates of frozen files](reviews/extent-runs-and-frozen-updates.md)
- [The remaining limits of mappings, checked against the kernel's source](reviews/limits-of-mappings.md)
- [Relays under faults](reviews/relays-under-faults.md)
- [Review of the changes for 0.6.0](reviews/review-of-0.6.0.md)
- [Safety review](reviews/safety-review.md)
- [Review of snapshots, mirrors and six limits of FUSE](reviews/snapshots-and-mirrors.md)
- [Review of takeovers, added partitions, backups and access control](reviews/takeovers-partitions-and-access.md)
- [Review of volumes, write-once trees and published trees](reviews/volumes-and-immutable-trees.md)
- [Review of write leases, read leases and datagrams](reviews/write-lease-review.md)

## Bugs

The cause of each fault, its fix, and the rejected fixes.

- [A node without one of its disks answered "no data"](bugs/absent-disk-drops-appends.md)
- [A lock holder's adopted descendant was not fenced](bugs/adopted-descendant-not-fenced.md)
- [After a restore, a node without one of its disks counted as fully listed](bugs/adoption-trusts-partial-listing.md)
- [A plain AIO write to a growing file can be refused (not fixed)](bugs/aio-overwrite-refused.md)
- [Anomalies of old load runs (not reproduced)](bugs/anomalies-of-old-load-runs.md)
- [An AIO append overwrote data after another mount's truncation](bugs/append-after-overlapping-truncation.md)
- [A hard mount gave `EIO` for a file's first append](bugs/append-at-inflated-size.md)
- [The library's open for appending could return a frozen file](bugs/append-open-lost-its-registration.md)
- [`stat` returned an old mode after the ctime had decreased](bugs/attributes-ordered-by-ctime.md)
- [Backfill did not finish with 14 live nodes](bugs/backfill-beyond-ten-minutes.md)
- [Repair and `gc run` fail in the rebalancing simulation](bugs/backfill-fails-during-rebalancing.md)
- [Backfill stored nothing over a slow link](bugs/backfill-floods-slow-link.md)
- [`backfill wait` aborted if partitions were added](bugs/backfill-wait-aborts-on-added-partition.md)
- [`backfill wait` checked only a sample of the fragment files](bugs/backfill-wait-samples-files.md)
- [A lasting backlog of requests delays backfill beyond 10 minutes](bugs/backlog-delays-backfill.md)
- [A backup after `admin recover` lost its data with an earlier one](bugs/backup-after-recovery.md)
- [A backup during a discard was reported as damaged](bugs/backup-during-discard.md)
- [Backups failed with 256 partitions on 9 nodes](bugs/backup-fails-with-many-partitions.md)
- [A backup had a frame's marker but not its contents](bugs/backup-is-not-one-instant.md)
- [A backup retained later data in added partitions](bugs/backup-retains-added-partitions.md)
- [One bad sector at a restart failed a whole disk](bugs/bad-sector-fails-disk.md)
- [Locks on mapped files failed on a bind mount](bugs/bind-mount-locks.md)
- [A bind-mounted file lost its contents in a namespace without a process](bugs/bind-mount-without-process.md)
- [A bind-mounted file with a second name was not retained](bugs/bind-mounted-hard-link-unclaimed.md)
- [A write waited behind a truncation if the file's opener had ended](bugs/blocked-write-after-opener-exit.md)
- [A bootstrap that had failed on a bad disk could not be repeated](bugs/bootstrap-not-repeatable.md)
- [`rm -r '[a,b]'` deleted `a` and `b`](bugs/bracket-arguments.md)
- [Writes give `ENOSPC` although `df` shows space](bugs/brief-enospc.md)
- [One broken link stopped backfill](bugs/broken-link-stops-backfill.md)
- [On a slow link, close dropped buffered frames that unbuffered writes stored](bugs/buffered-frames-on-slow-link.md)
- [Some synchronous writes were buffered and then lost](bugs/buffered-synchronous-writes.md)
- [Buffered writes were committed after the loss or release of a lock on another file](bugs/buffered-writes-outlast-locks.md)
- [`truncate` and `chmod` succeeded without changing any file](bugs/change-by-path-not-applied.md)
- [A change of a replaced file was applied to its replacement](bugs/change-hits-replacement.md)
- [A truncation that waited for buffered writes outlasted its lock](bugs/change-outlasts-lock-check.md)
- [The history checker reported a late write during a stall of the machine](bugs/checker-beside-machine-stall.md)
- [The history checker reported the fence of a lost lock as a violation](bugs/checker-ignored-lost-locks.md)
- [The history checker excused failures by stalls that had not happened](bugs/checker-invents-stalls.md)
- [The checker took an unknown outcome for a refusal](bugs/checker-unbuffered-timeout.md)
- [A circuit breaker stayed open, and hid deletions](bugs/circuit-breaker-stays-open.md)
- [Readers lose deleted files in an overload](bugs/claim-waits-in-overload.md)
- [A reader renewed its claims at a deposed leader](bugs/claims-renewed-at-deposed-leader.md)
- [`ls` and `rm` differed from their namesakes](bugs/cli-namesake-differences.md)
- [Commands exited with 0, or aborted, when their output failed](bugs/cli-output-errors.md)
- [Writes failed while a client could not use its leader](bugs/client-cut-off-from-leader.md)
- [A bit that flips in a client before encoding is stored (no fix is possible)](bugs/client-memory-errors.md)
- [Four cluster tests failed now and then](bugs/cluster-tests-fail-under-load.md)
- [A new leader read the inodes of all open files before any write](bugs/cold-watches-block-leader.md)
- [Compaction filled the cluster while a backup was retained](bugs/compaction-under-backups.md)
- [A cluster that 0.6.0 had filled stayed full](bugs/compaction-without-reserve.md)
- [Two backups to one path both succeeded](bugs/concurrent-backups-replaced-file.md)
- [Most of a burst of directory moves failed](bugs/concurrent-directory-moves.md)
- [Concurrent flushes made RocksDB delay writes](bugs/concurrent-flushes-stall-writes.md)
- [Concurrent renders of one frame rarely gave `ESTALE`](bugs/concurrent-renders-give-estale.md)
- [Concurrent opens of a moved file failed](bugs/contended-transactions.md)
- [The controller's recovery discarded paused members](bugs/controller-recovery-discarded-paused-members.md)
- [A repeated conversion changed another volume's snapshot](bugs/conversion-changed-a-snapshot.md)
- [Mirrors and restores dropped the attributes of trees](bugs/copies-dropped-tree-flags.md)
- [`copy_file_range` dropped stores to the rest of a page](bugs/copy-drops-stores.md)
- [A recursive copy overwrote a directory that nobody had named](bugs/copy-followed-directory-symlink.md)
- [A recursive copy into its own source never ended](bugs/copy-into-source.md)
- [`shutil.copyfile` fails for a partly mapped file](bugs/copy-of-mapped-file.md)
- [`restore-path` succeeded across a restore](bugs/copy-succeeded-across-restore.md)
- [`mkdir` gave `ESTALE` for a moved directory](bugs/creation-at-moved-directory-estale.md)
- [A truncating creation gave `ESTALE` beside removals of its name](bugs/creation-beside-removals.md)
- [Datagram nonces repeated after a virtual machine was cloned](bugs/datagram-nonces-after-cloning.md)
- [The move of a directory into a deep tree fails unrelated writes](bugs/deep-move-fails-writes.md)
- [`rm -r` of a deep tree did not end](bugs/deep-tree-removal.md)
- [The deletion of a file ended its locks](bugs/deletion-ends-locks.md)
- [`put` and `mv` replaced a destination after a failed lookup](bugs/destination-lookup-error.md)
- [Two mounts lock one directory exclusively (not fixed)](bugs/directory-lock-is-local.md)
- [`tar` failed on a tree that its mount had just finished](bugs/directory-size-fails-tar.md)
- [Stores to a mapping of a frozen or published file were discarded](bugs/discarded-stores-to-frozen-file.md)
- [A drain after a restore ended without copying anything](bugs/drain-after-restore.md)
- [A drain waited for another node that was down](bugs/drain-waits-for-down-node.md)
- [Damage reports beyond 1,024 were dropped](bugs/dropped-damage-reports.md)
- [A signal, an exit or another request's timeout dropped dirty pages](bugs/dropped-page-writes.md)
- [A change of leader lost pending deletions of fragments](bugs/election-loses-deletions.md)
- [Leaders change without a fault (explained, no change)](bugs/elections-in-a-cleanup.md)
- [On slow disks, each election wastes several terms](bugs/elections-on-slow-disks.md)
- [Restores took an empty path as the root](bugs/empty-path-meant-root.md)
- [Intact replicas diverged from a rolled-back group without a report](bugs/equal-terms-after-rollback.md)
- [With `attribute_timeout_ms`, changes by path gave `ESTALE` beside replacements](bugs/estale-with-cached-entries.md)
- [`AT_EMPTY_PATH` with a path gives `ESTALE` beside replacements](bugs/estale-with-empty-path-flag.md)
- [A node that exited beside a slow disk reported a crash](bugs/exit-with-hung-disk-failed.md)
- [One short pause stalled a mount with many open files](bugs/expiry-of-many-watches.md)
- [The expiry of old locks released a new one](bugs/expiry-releases-new-lock.md)
- [Extended attribute calls by path gave `ESTALE` during recreations](bugs/extended-attributes-during-recreation.md)
- [A failed AIO write truncated other clients' appends](bugs/failed-aio-truncation.md)
- [One failed disk blocked a file without a time limit](bugs/failed-disk-blocks-lease-recovery.md)
- [A disk that returned EIO was not counted as failed](bugs/failed-disk-not-rebuilt.md)
- [`getcwd` may fail after a lookup has failed in an outage (not reproduced)](bugs/failed-lookup-breaks-getcwd.md)
- [A failed page write failed readers, and stayed in the page cache](bugs/failed-page-write.md)
- [A transaction with a failed partition blocked a healthy one](bugs/failed-partition-blocks-healthy-one.md)
- [A test aborted its nodes during the first hour after a boot](bugs/faketime-aborts-event-loop.md)
- [The fence of a fragment with many gaps timed out](bugs/fence-of-many-ranges.md)
- [AddressSanitizer crashed in a fiber whose thread had ended](bugs/fiber-outlives-fake-stack.md)
- [A finished io_uring append made an AIO overwrite fail](bugs/finished-append-refuses-overwrite.md)
- [A client's first write is refused if it cannot reach two other leaders](bugs/first-write-misses-relay.md)
- [Fixes and smaller changes by release, with their costs](bugs/fixes-by-release.md)
- [A recursive change of a flag succeeded without a part of its tree](bugs/flag-skips-renamed-directory.md)
- [A hard mount crashed after the kill of a process with uncommitted pages](bugs/flush-of-released-handle.md)
- [A data disk of another cluster replaced genuine fragments](bugs/foreign-data-disk.md)
- [The child of a `fork()` hung in its first connection](bugs/fork-deadlock.md)
- [After a failover, the former gateway applied its old changes](bugs/former-gateway-applied-old-changes.md)
- [A former owner could change the mode, and some changes kept a setuid bit](bugs/former-owner-changes-mode.md)
- [A step of the wall clock froze a file under its writer](bugs/freeze-after-clock-step.md)
- [`write-once -r on` froze the files of a killed writer and of a running restore](bugs/freeze-of-unfinished-files.md)
- [Files froze under a writer, or after its death](bugs/freeze-under-a-writer.md)
- [`write-once -r on` froze a file under its writer](bugs/freeze-under-earlier-writer.md)
- [Frozen files through the gateways](bugs/frozen-files-through-gateways.md)
- [`fsck` reported no problem for unreadable files during a cleanup](bugs/fsck-misses-unreadable-files.md)
- [`fsck` reported a freed segment as lost data of a backup](bugs/fsck-reports-freed-segment.md)
- [`fsck` passed without checking a volume's snapshots](bugs/fsck-skipped-snapshots.md)
- [The check for an unmounted disk missed a path with a symbolic link](bugs/fstab-symlink.md)
- [fsync, write and close missed the loss of buffered writes](bugs/fsync-misses-dropped-writes.md)
- [ftruncate beside an AIO write gave EIO](bugs/ftruncate-beside-aio.md)
- [One full disk refused writes while its node had space](bugs/full-disk-of-a-node.md)
- [Three hung disks with full queues make clients refuse every write](bugs/full-disk-queues-refuse-writes.md)
- [A full log pipe hung a mount or node](bugs/full-log-pipe.md)
- [One full file system stopped a partition, backups and restores](bugs/full-voter.md)
- [Garbage counted as free on a file system without holes](bugs/garbage-counted-as-free-without-holes.md)
- [`gc run` fails while leaders keep changing](bugs/gc-run-fails-under-load.md)
- [`gc run` did not end while leaders changed](bugs/gc-run-without-end.md)
- [`get -r` failed without privileges](bugs/get-failed-without-privileges.md)
- [`get -r` cut files at an old size](bugs/get-stale-size.md)
- [`get` truncated its destination first](bugs/get-truncates-destination.md)
- [After a restore, the handles of a frame that was rendered again were stale](bugs/handle-of-frame-after-restore.md)
- [The handle of a directory gives `ESTALE` during its move (not fixed)](bugs/handle-of-moving-directory.md)
- [On a hard mount, a creation with O_RDWR gave ETIMEDOUT](bugs/hard-creation-times-out.md)
- [`cluster init` misread fields of the host list](bugs/host-list-fields-misread.md)
- [A test of the host resolver hangs](bugs/host-resolver-test-hangs.md)
- [One HTTP request grew a node's memory without a limit](bugs/http-unbounded-buffer.md)
- [Deleting a replica on a hung disk hung the node](bugs/hung-disk-blocks-event-loop.md)
- [A rewritten file kept its inode number, and every seventh handle collided](bugs/identity-of-rewritten-file.md)
- [The test of an idle client depended on where the first leaders were elected](bugs/idle-client-test-depended-on-balancing.md)
- [Some fatal signals did not end a call on a hard mount](bugs/ignored-fatal-signals.md)
- [One unreadable fragment file stopped its disk's other work](bugs/inaccessible-fragment-file.md)
- [The scrub read the index from a cache](bugs/index-not-scrubbed.md)
- [Clients could use all inodes, after which no node started](bugs/inode-exhaustion.md)
- [Inspecting a caller during its execve could deadlock the mount](bugs/inspection-during-execve.md)
- [An interrupted backup left its file and its retention](bugs/interrupted-backup-leftovers.md)
- [RWF_APPEND and offset -1 of io_uring overwrote acknowledged records](bugs/io-uring-appends-and-offsets.md)
- [io_uring calls at the file offset overwrote and repeated data, and a vector tore](bugs/io-uring-file-offset.md)
- [A vectored io_uring write tore, and a first read at offset -1 was repeated](bugs/io-uring-vectors-and-first-reads.md)
- [Jobs that start together on many mounts of one host fail](bugs/job-start-regression.md)
- [`--json` printed paths that did not exist](bugs/json-replaced-name-bytes.md)
- [The documented key replacement dropped the options of `cluster init`](bugs/key-replacement.md)
- [A shard that a read had found to be wrong counted as durable](bugs/known-wrong-shard-counts-as-durable.md)
- [Inode numbers exceed 32 bits after a restore](bugs/large-inode-numbers-after-restore.md)
- [A write that is too large for its link fails later writes (open)](bugs/large-write-on-slow-link.md)
- [A delayed deletion could remove a shard after a restore](bugs/late-deletion-after-restore.md)
- [A disk that was absent at one start left duplicate fragments](bugs/late-disk-keeps-duplicates.md)
- [On a slow link, copies missed acknowledged appends](bugs/late-heartbeats-renew-lease.md)
- [A large write on a mount exceeds 2 s (open)](bugs/late-large-write.md)
- [A rename that timed out applied later](bugs/late-rename.md)
- [A killed holder's write through another client replaces the next holder's](bugs/late-write-of-killed-holder.md)
- [A write that timed out applied after a truncation](bugs/late-write.md)
- [A change of leader discarded the stores to a page that another mount kept writing](bugs/leader-change-discards-stores.md)
- [Frequent changes of leader kept the lock of a dead mount](bugs/leader-changes-keep-locks.md)
- [A lease outlasted its watch](bugs/lease-after-watch-timeout.md)
- [Recovering one writer's leases overloaded the cluster](bugs/lease-recovery-of-many-files.md)
- [Appends to leased files got `outcome_unknown`](bugs/leased-append-unknown.md)
- [The library exhausted its descriptors on a large cluster](bugs/library-descriptors.md)
- [The library crashed its application at exit and at resource limits](bugs/library-ends-application.md)
- [The library's calls by path gave `ESTALE` during a replacement](bugs/library-path-calls-estale.md)
- [A crashed restore target with a fast clock undid later writes](bugs/lineage-from-wall-clock.md)
- [`link` gave `ENOENT` after the removal of what seemed the last link](bugs/link-count-after-concurrent-link.md)
- [A failed link count repair stalled, exited with 0 and could not be repeated](bugs/link-count-repair-failure.md)
- [`admin recover` beside renames left wrong link counts](bugs/link-counts-beside-renames.md)
- [`link` of a live file gave `ENOENT`](bugs/link-of-live-file-enoent.md)
- [`link` of a write-once file gave `ENOENT` while it was rendered again](bugs/link-of-rewritten-frame.md)
- [A `link` into the mount's root took 2 s without a fault](bugs/link-waits-for-its-own-lock.md)
- [A link by descriptor into the root was checked against the old mode](bugs/link-with-old-mode.md)
- [A listing through an NFS server omitted files during a cleanup](bugs/listing-offsets.md)
- [A listing brought back a file that the same mount had deleted](bugs/listing-restores-deleted-file.md)
- [Jobs wrote to the local directory under the mount point](bugs/local-directory-at-boot.md)
- [A local writer hid other mounts' appends and mode changes](bugs/local-writer-hides-remote-changes.md)
- [A lock grant shrank a buffered file in the kernel](bugs/lock-grant-shrinks-file.md)
- [A killed lock holder's write replaced the next holder's](bugs/lock-passes-before-settlement.md)
- [Many lock waiters failed their own calls and other files' writes](bugs/lock-queues.md)
- [A lock record of one test turned off the buffering in later ones](bugs/lock-record-leaked-between-tests.md)
- [Two tests of lost locks depended on the ancestors of pytest](bugs/lock-tests-depend-on-ancestors.md)
- [A killed holder kept its lock, or released its successor's](bugs/locks-of-killed-holders.md)
- [A mount with many open files missed changes after a change of leader](bugs/long-registration-misses-changes.md)
- [One long retention applied to all later backups](bugs/long-retention-never-ends.md)
- [A loss of committed entries was not reported after 256 terms](bugs/loss-unreported-after-256-terms.md)
- [After the procedure for lost committed changes, new files have wrong contents](bugs/lost-changes-reuse-ids.md)
- [A lock holder that starts a new session is not fenced (not fixed)](bugs/lost-lock-after-setsid.md)
- [A former lock holder renamed, deleted and overwrote files](bugs/lost-lock-allows-changes.md)
- [A former lock holder wrote through another mount or the library](bugs/lost-lock-on-other-clients.md)
- [`maintenance start` succeeded while other nodes were down](bugs/maintenance-start-skips-checks.md)
- [`makedirs` created the target of a dangling symlink](bugs/makedirs-through-symlink.md)
- [Thousands of locks made a job's writes fail](bugs/many-locks-fail-writes.md)
- [A lock call on a mapped file broke the caller's kernel lease](bugs/mapped-lock-breaks-kernel-lease.md)
- [A former lock holder overwrote its successor's data through a mapping](bugs/mapped-stores-after-lost-lock.md)
- [A store to a mapping undid another mount's write, although both used locks](bugs/mappings-under-locks.md)
- [Metadata filled the disks of all voters at once](bugs/metadata-fills-its-disks.md)
- [Nothing scrubbed the store of the replicas](bugs/metadata-store-not-scrubbed.md)
- [A mirror deleted files that the source still had](bugs/mirror-deleted-files-to-make-space.md)
- [The loss of the source left a mirror's directory with neither version of a file](bugs/mirror-destroys-last-copy.md)
- [A mirror deleted the files of a volume in its target](bugs/mirror-emptied-nested-target.md)
- [A mirror to a directory on a mount emptied a nested volume](bugs/mirror-empties-volume-on-mount.md)
- [A mirror run failed at a quota that its own removal had just cleared](bugs/mirror-fails-before-quota-follows.md)
- [A mirror forgot the stale files below a directory that failed](bugs/mirror-forgets-stale-files.md)
- [No mirror run replaced an entry whose inode the target had lost](bugs/mirror-kept-dangling-entry.md)
- [A failed mirror run left an unfinished file in place of its predecessor](bugs/mirror-replaced-file-by-partial-one.md)
- [A mirror succeeded although its target differed](bugs/mirror-succeeded-with-wrong-target.md)
- [An asynchronous write was given the flags of another call](bugs/misattributed-asynchronous-writes.md)
- [`mkdir -p` in a snapshot hid all snapshots](bugs/mkdir-hid-snapshots.md)
- [`mmap` during a large overwrite deadlocked its process](bugs/mmap-during-large-write.md)
- [Tests of the mount that failed now and then](bugs/mount-tests-under-load.md)
- [Live files gave `ESTALE` after another mount had moved their directory](bugs/moved-directory-estale.md)
- [A live directory was listed as empty](bugs/moved-directory-marked-dead.md)
- [`..` named the old parent of a moved directory](bugs/moved-directory-stale-parent.md)
- [msync replaced another mount's appends with zeros](bugs/msync-zeroes-append.md)
- [A rename between two links showed a false mtime of the directory](bugs/mtime-after-rename-between-links.md)
- [A new leader forgot that space was low](bugs/new-leader-forgets-low-space.md)
- [A new leader probes each open segment again, with a request per fragment](bugs/new-leader-probes-twice.md)
- [A new leader's scans delay the writes that its predecessor left undecided](bugs/new-leader-scans-delay-writes.md)
- [`chmod 700` over NFS left the rights of an ACL's users](bugs/nfs-chmod-kept-the-mask.md)
- [Three statements about NFS were untrue](bugs/nfs-documented-behaviour.md)
- [The failover of an NFS gateway lost locks and ended listings](bugs/nfs-failover.md)
- [The NFS gateway admitted users whom an ACL or a snapshot's ancestors refuse](bugs/nfs-gateway-ignored-acls.md)
- [A workstation's locks were released before their reclaim](bugs/nfs-locks-released-before-reclaim.md)
- [An NFS reply said that a changed directory was unchanged](bugs/nfs-reply-hid-remote-creation.md)
- [Over NFS, a user could link another user's private file](bugs/nfs-unprotected-hard-links.md)
- [Three faults of an NFS gateway's one process](bugs/nfs-workstations-shared-one-process.md)
- [`node --check` skipped the directories of a running node](bugs/node-check-of-running-node.md)
- [`node --check` accepted what the start refused](bugs/node-check.md)
- [`volume delete -r` deleted another volume than `ls` showed](bugs/node-key-changed-the-root.md)
- [The node key could not write after the withdrawal of `default`](bugs/node-key-used-default-credential.md)
- [An old descriptor changed a recreated file's extended attributes](bugs/old-handle-sets-attribute.md)
- [One old `..` in a covered mount, not diagnosed](bugs/old-parent-in-covered-mount.md)
- [`..` of a moved directory was the old parent on a slow cluster](bugs/old-parent-on-a-slow-cluster.md)
- [`..` of a moved directory is the old parent while that changes (not fixed)](bugs/old-parent-while-it-changes.md)
- [Six older records of the mount, run again](bugs/older-records-of-the-mount.md)
- [One entry stopped a mirror for ever](bugs/one-entry-stopped-a-mirror.md)
- [An open during the mount's own append left a short size](bugs/open-during-append.md)
- [An open kept a writable mapping's stale pages after a change of leader](bugs/open-keeps-stale-pages.md)
- [`status` and the dashboard were better than the truth](bugs/optimistic-health-reports.md)
- [An orphan of another volume broke the root volume's snapshots](bugs/orphan-broke-root-snapshots.md)
- [The abort of an orphaned branch deleted a directory that was in use](bugs/orphaned-branch-deletes-used-inode.md)
- [A short network outage lost a deleted open file](bugs/outage-loses-deleted-file.md)
- [An output option replaced /dev/null](bugs/output-replaced-device.md)
- [Overlapping restores corrupted the namespace](bugs/overlapping-restores.md)
- [overlayfs over a write-once tree gave `ESTALE`](bugs/overlay-of-frozen-files.md)
- [Overload gives unknown outcomes and starves clients (reduced, open)](bugs/overload.md)
- [An io_uring write was taken for the next part of an append](bugs/overwrite-taken-for-part-of-append.md)
- [The installation did not apply the `net.core` settings](bugs/package-socket-buffers.md)
- [A cluster without a reserve freed nothing of packed files](bugs/packed-garbage-without-reserve.md)
- [Two mounts that appended to a buffered file and mapped it waited for each other](bugs/page-read-beside-buffered-write.md)
- [Page writes landed after an open with O_TRUNC](bugs/page-writes-after-truncating-open.md)
- [One partition's outage discarded the stores to files of the others](bugs/page-writes-behind-another-partition.md)
- [The restart of a mount fenced the holders of its valid locks](bugs/parked-mount-fences-holders.md)
- [Four differences from POSIX in the commands and libraries](bugs/path-differences.md)
- [After a power loss, a leased file could not be read or deleted](bugs/power-loss-blocks-file.md)
- [A node whose connections failed counted as healthy](bugs/probe-by-datagram.md)
- [`prune-backups` deleted files that a restore needs](bugs/pruning-deletes-needed-backups.md)
- [`publish` made a file outside the tree read-only beside a rename](bugs/publish-missed-a-moved-link.md)
- [`publish` skipped the link check below a renamed directory](bugs/publish-skipped-link-check.md)
- [Published trees after a recovery, a conversion or an early entry](bugs/published-tree-after-changes.md)
- [`put` made a private file readable by everyone](bugs/put-discarded-permissions.md)
- [A failed `put` deleted another client's file, or left its own unreported](bugs/put-failure.md)
- [A `put` with an unknown outcome can have replaced the old file](bugs/put-unknown-rename.md)
- [Python applied writes twice](bugs/python-repeated-writes.md)
- [Threads that shared a Python file overwrote each other](bugs/python-shared-position.md)
- [Queued appends exceed the deadline, because the mount underestimates their age](bugs/queued-appends-lose-their-age.md)
- [Concurrent appends to one file miss the deadline](bugs/queued-appends.md)
- [A rack kept up to five fragments of a segment](bugs/rack-imbalance.md)
- [Nothing scrubbed the journal of the replicas](bugs/raft-journal-not-scrubbed.md)
- [A group had no leader for seconds after its faults had ended](bugs/raft-votes-are-not-repeated.md)
- [Sequential reads collapse on a slow link](bugs/read-ahead-floods-slow-link.md)
- [A disk forgot the read errors of all but 64 fragments](bugs/read-errors-are-forgotten.md)
- [Reads fail just after a lossy recovery (open)](bugs/read-fails-after-recovery.md)
- [`read` into a shared mapping lost pages](bugs/read-into-mapping.md)
- [Overwrites starved reads](bugs/read-starved-by-overwrites.md)
- [In an outage, a reader discarded the stores of another descriptor's mapping](bugs/reader-discards-stores.md)
- [`pickle.load` failed above 64 MiB](bugs/readinto-was-short.md)
- [Ordinary reads were refused beside another thread's io_uring](bugs/reads-refused-beside-a-ring.md)
- [Reads failed with one hung disk or two paused nodes](bugs/reads-with-stalled-disks.md)
- [Copies and asynchronous reads ended early, and `sendfile` returned old bytes (fixed, except during faults)](bugs/reads-without-a-request.md)
- [A reconnection ended a mount's notifications](bugs/reconnection-ends-notifications.md)
- [A recovered partition stayed read-only although enough nodes ran](bugs/recovered-group-waits-for-down-nodes.md)
- [Lease recovery commits a write with 10 or 11 shards](bugs/recovery-commits-ten-shards.md)
- [A recovery led to the deletion of a retained backup's data](bugs/recovery-deletes-backup-data.md)
- [`admin recover` erased intact replicas before they had a copy](bugs/recovery-erases-intact-replicas.md)
- [`admin recover` skipped and erased the most complete member](bugs/recovery-ignores-slow-member.md)
- [Prepared branches kept their locks after `admin recover`](bugs/recovery-leaves-branch-locks.md)
- [Files of a healthy partition were unreadable for 20 s after a recovery](bugs/recovery-loses-segment-records.md)
- [A recovery of the controller undid a confirmed revocation](bugs/recovery-undid-revocation.md)
- [`admin recover` undid one half of a transaction](bugs/recovery-undoes-half-a-transaction.md)
- [A lossy recovery destroyed files that nobody had changed](bugs/recovery-undoes-swaps.md)
- [`tail -F` stays with the old contents of a recreated file (not fixed)](bugs/recreation-keeps-inode-number.md)
- [The recreation of an unlinked frozen file made replicas diverge](bugs/recreation-of-unlinked-file.md)
- [Redirected connections and repeated datagrams](bugs/redirection-and-replay.md)
- [A sweep warned of references to a reclaimed segment](bugs/references-without-record.md)
- [Writes to a deleted file give EIO just after an outage](bugs/refusal-hides-deletion.md)
- [A client refuses writes after its own pause](bugs/refusals-after-client-pause.md)
- [Writes are refused just after a network outage](bugs/refusals-after-outage.md)
- [Commands reported a credential's refusals as lost nodes](bugs/refusals-reported-as-losses.md)
- [A pending repair fails creations beside a refused removal (open)](bugs/refused-removal-blocks-creation.md)
- [A refused `O_RDWR` made programs erase a frozen file](bugs/refused-update-erased-frozen-file.md)
- [Six regressions from the fixes of the commands and mirrors](bugs/regressions-of-the-command-fixes.md)
- [Relayed heartbeats keep an unreachable node up](bugs/relayed-heartbeats-hide-a-lost-node.md)
- [`--release=ID` released every backup](bugs/release-of-one-backup-released-all.md)
- [Fragments were relocated while nothing could be copied](bugs/relocation-without-sources.md)
- [Replacing a dead mount exposed the local directory](bugs/remount-exposes-local-directory.md)
- [`rm` of one link deleted a file with two names](bugs/removal-with-an-old-map-after-recovery.md)
- [A removed node rejoined after `admin recover controller`](bugs/removed-node-rejoins.md)
- [A removed FIFO, directory or symlink gave `ESTALE`](bugs/removed-special-file-estale.md)
- [A rename of a file gave its directory a second kernel inode](bugs/rename-detaches-directory.md)
- [On slow disks, the rename of an open file between partitions fails (not fixed)](bugs/rename-of-open-file-on-slow-disks.md)
- [Reordered disks blocked a cold start](bugs/reordered-disks-block-cold-start.md)
- [Repair used up the reserve, after which deletions freed nothing](bugs/repair-exhausts-reserve.md)
- [The test of failed disks read the capacity before the reserve was set](bugs/repair-reserve-test-read-early-capacity.md)
- [Repair stalled on a full cluster of unequal nodes](bugs/repair-stalls-on-unequal-nodes.md)
- [A repeated page write undid another client's write](bugs/repeated-page-write.md)
- [A repeated release undid a later hold](bugs/repeated-release-undid-hold.md)
- [`syncfs` failed for as long as a file with dropped writes was open](bugs/repeated-syncfs-error.md)
- [Replaced voters and three old disks undid a write and a delete](bugs/replaced-voters-elect-leader.md)
- [Replicas diverged in the replay of write leases](bugs/replayed-write-leases-diverge.md)
- [A replica was deleted by a map that had been replaced](bugs/replica-deleted-by-replaced-map.md)
- [At a quota, a renderer emptied every frame and exited with 0](bugs/rerender-at-quota.md)
- [A restart beside four lost voters leaves no leader (open, no fix is possible)](bugs/restart-with-lost-voters.md)
- [Repeated restarts postponed reclamation](bugs/restarts-postpone-reclamation.md)
- [A restore accepted a backup whose data was gone](bugs/restore-accepts-unusable-backup.md)
- [One slow disk left all partitions suspended](bugs/restore-blocked-by-slow-disk.md)
- [After a restore, a leased write to a discarded file gave `ETIMEDOUT`](bugs/restore-leased-write-errno.md)
- [`admin restore-path` made unbuffered logs buffered](bugs/restore-path-changes-buffering.md)
- [`admin restore-path` copied files of other volumes](bugs/restore-path-ignored-credential.md)
- [`admin restore-path` split a hard link that was being created](bugs/restore-path-splits-hard-link.md)
- [Open descriptors returned pages that a restore had undone](bugs/restore-serves-cached-pages.md)
- [One voter acknowledged writes after a restore or recovery](bugs/restore-serves-with-one-voter.md)
- [`admin restore` filled the metadata disks](bugs/restore-without-space.md)
- [`snapshot restore --resume` overwrote a tree that was not its partial copy](bugs/resume-overwrote-another-tree.md)
- [Nodes that returned after their repair stayed empty](bugs/returned-nodes-stay-empty.md)
- [A snapshot that was taken during a repair showed later writes](bugs/reversal-beside-unfinished-snapshot.md)
- [The rollback of a node's memory could drop a leased append](bugs/revived-fence-token.md)
- [`credential revoke` never succeeded while a node's first disk had failed](bugs/revocation-with-failed-disk.md)
- [A revoked mount forgot its unlocks](bugs/revoked-mount-forgot-unlocks.md)
- [A revoked mount hung the programs with mappings, and refused a new key](bugs/revoked-mount-hangs-mappings.md)
- [A revoked mount could not load a new key](bugs/revoked-mount-refused-takeover.md)
- [A page fault kept a revoked mount in a loop](bugs/revoked-mount-repeated-page-read.md)
- [Merging and compaction took space that they could not give back](bugs/rewrites-fill-the-cluster.md)
- [`rm -r` emptied a directory that had moved out of the tree](bugs/rm-moved-directory.md)
- [A quick rolling restart refuses writes although only one node is down](bugs/rolling-restart-refuses-writes.md)
- [Route checks keep overloaded leaders overloaded](bugs/route-checks-sustain-an-overload.md)
- [After an outage, Samba applied requests that the workstation had abandoned](bugs/samba-applies-abandoned-requests.md)
- [A Samba listing lacked files after an outage](bugs/samba-listing-omits-files.md)
- [One flipped bit truncated new replicas and backups](bugs/scans-omitted-records.md)
- [A scrub pass repaired only the first unreadable region of a fragment](bugs/scrub-stops-at-first-bad-sector.md)
- [A seal omitted ranges of files and backups](bugs/seal-omits-ranges.md)
- [`status` reported 0 B missing for sealed data on failed nodes](bugs/sealed-data-on-failed-nodes-not-reported.md)
- [A second signal killed a node that was exiting](bugs/second-signal-kills-exiting-node.md)
- [A node could start only once on a full file system](bugs/second-start-on-full-disk.md)
- [Two mounts locked the end of one file](bugs/seek-end-lock-at-old-size.md)
- [A client kept a segment on a hung disk](bugs/segment-on-hung-disk.md)
- [`sendfile` returned zeros for another mount's append](bugs/sendfile-of-appended-page.md)
- [`sendfile` returned old bytes from a dirty page](bugs/sendfile-of-dirty-pages.md)
- [`setxattr` by path gave `ESTALE` while the file was being replaced](bugs/setxattr-during-replacement.md)
- [A pause of 8 s lost a lock](bugs/short-pause-loses-lock.md)
- [After a buffered append, copies omitted acknowledged bytes](bugs/short-size-after-buffered-append.md)
- [An applied write of a killed process left a short size in its own mount's kernel](bugs/short-size-after-killed-write.md)
- [A copy missed another mount's append beside a buffered one](bugs/short-size-beside-write.md)
- [SIGTERM failed the lock calls on mapped files](bugs/sigterm-during-mapped-locks.md)
- [SIGTERM to a mount gave lock waiters errno 512](bugs/sigterm-lock-waiter-errno.md)
- [After SIGTERM, a committed append returned a short count](bugs/sigterm-shortens-large-write.md)
- [A silent mount makes a late write unknown (open)](bugs/silent-mount-unknown-write.md)
- [A slightly slow leader is never replaced](bugs/slightly-slow-leader.md)
- [Backfill of a large file onto a slow disk exceeded 10 minutes](bugs/slow-disk-exceeds-backfill-deadline.md)
- [A slow disk beside a hung one stays locked after the node's stop](bugs/slow-disk-stays-locked.md)
- [Three slow disks failed most writes](bugs/slow-disks-fail-writes.md)
- [A gateway that started slowly refused its first changes](bugs/slow-gateway-start.md)
- [Suspected growth of CPU time and memory at a constant load](bugs/slow-growth.md)
- [A failover on a slow network exceeded the commit reserve](bugs/slow-network-failover.md)
- [One slow disk stopped backfill after a relocation](bugs/slow-node-blocks-backfill.md)
- [Writes are unknown while five voters need over 1 s per sync (reduced, open)](bugs/slow-quorum-leaves-writes-unknown.md)
- [One slow voter prevented every election](bugs/slow-voter-prevents-election.md)
- [A busy mount's kernel kept old sizes, for ever after a lost notification](bugs/slow-watcher-skipped.md)
- [An SMB open missed a file that a rename replaces](bugs/smb-open-of-replaced-file.md)
- [`.snapshots` exposed files that were never readable](bugs/snapshot-exposes-private-files.md)
- [A snapshot gave a moved directory its old parent](bugs/snapshot-kept-old-parent.md)
- [A copy of a snapshot split a hard link](bugs/snapshot-splits-hard-link.md)
- [A recovery deleted a volume's snapshots](bugs/snapshots-deleted-after-recovery.md)
- [Sockets to the wrong node were kept](bugs/sockets-to-wrong-node.md)
- [copy_file_range between two mounts copied overwritten bytes](bugs/stale-copy-between-mounts.md)
- [A mount kept a directory's old times](bugs/stale-directory-times.md)
- [`fstat` of an `O_PATH` descriptor could be 10 ms old](bugs/stale-fstat-of-o-path.md)
- [`lseek(SEEK_END)` returned an old size, and locked appends overwrote each other](bugs/stale-kernel-size.md)
- [Truncating opens from outside the mount's PID namespace gave ESTALE](bugs/stale-opens-across-pid-namespaces.md)
- [An abandoned `replication` directory rolled the metadata back](bugs/stale-replica-directory.md)
- [A writer was acknowledged before a running, connected mount knew its change](bugs/stale-size-in-outage.md)
- [Copies and asynchronous reads ended early on a mount that was cut off](bugs/stale-size-on-cut-off-mount.md)
- [Reads ended early on a mount that was paused, or that mapped or wrote the file](bugs/stale-size-without-a-lease.md)
- [After an open with O_PATH, other calls used its old attributes](bugs/stale-status-after-o-path.md)
- [A start waited for a disk that began to hang during its recovery](bugs/start-waits-for-hung-disk.md)
- [`status` was healthy before a voter replacement had ended](bugs/status-healthy-during-voter-replacement.md)
- [`status` showed 14 shards for a write that had 12](bugs/status-misses-latest-writes.md)
- [A test of `status` read no missing bytes once](bugs/status-test-during-election.md)
- [A rename deleted another user's file in a sticky directory](bugs/sticky-bit-checked-on-another-inode.md)
- [A reader whose clock stopped returned old contents](bugs/stopped-clock-stale-read.md)
- [A store that refilled a punched record was lost](bugs/store-after-hole-punch.md)
- [A store during a hole punch is lost](bugs/store-during-punch.md)
- [A store to a mapping overwrites the other bytes of its page](bugs/store-overwrites-page.md)
- [A store to the bytes of an unfinished write was lost](bugs/store-to-unfinished-write.md)
- [A store undid a hole punch in its page](bugs/store-undoes-hole-punch.md)
- [A store to a mapping undid the same mount's write](bugs/store-undoes-own-write.md)
- [A write to other bytes of a page discarded its stores](bugs/stores-discarded-by-other-bytes.md)
- [A full file system, or a minute without descriptors, failed disks until a restart](bugs/stores-fail-on-exhaustion.md)
- [A symlink replaced the file to which it led](bugs/symlink-replaced-its-target.md)
- [A slow sync of another group leaves writes unknown (reduced, open)](bugs/sync-of-another-group-leaves-writes-unknown.md)
- [syncfs succeeded although buffered writes were lost](bugs/syncfs.md)
- [The takeover socket gave `/dev/fuse` to a container](bugs/takeover-admitted-containers.md)
- [Writes wait during a takeover (open)](bugs/takeover-pause.md)
- [SIGTERM to an old mount process unmounted its successor](bugs/termination-unmounts-successor.md)
- [The test packages did not install on a new machine](bugs/test-packages-conflict.md)
- [Cluster tests raced with their set-up](bugs/tests-race-with-set-up.md)
- [A mount or node exits when it cannot create a thread (open for nodes)](bugs/thread-limit.md)
- [A write to twelve nodes with three in one rack does not survive that rack](bugs/three-of-twelve-in-one-rack.md)
- [One name's timeout failed other calls in its directory](bugs/timeout-fails-other-names.md)
- [The timer deleted the files of retained backups](bugs/timer-deleted-needed-backups.md)
- [An unnamed file gives `EXDEV` after the conversion of its directory](bugs/tmpfile-exdev-after-conversion.md)
- [`get` and `cluster init` could leave an empty file after a power loss](bugs/tools-rename-without-sync.md)
- [Calls that the kernel splits were torn, or failed after applying a part](bugs/torn-large-writes.md)
- [`sendfile` to a socket sends part of a write](bugs/torn-sendfile.md)
- [The libraries ignored a trailing slash, and took an empty path for the root](bugs/trailing-slash.md)
- [`admin restore` accepted the worst truncated backups](bugs/truncated-backups-accepted.md)
- [Draining a truncated majority spreads the truncated copy](bugs/truncated-majority.md)
- [An open with `O_TRUNC` and without `O_CREAT` gave `ESTALE` beside a cleanup](bugs/truncating-open-beside-cleanup.md)
- [A truncating open of a frozen file made its change in a lookup, and then again](bugs/truncating-open-of-frozen-file.md)
- [A descriptor with `O_TRUNC` read the contents of a replaced file](bugs/truncating-open-reads-replaced-file.md)
- [With `attribute_timeout_ms`, truncating opens gave `ESTALE` during replacements](bugs/truncating-open-with-cached-entries.md)
- [A truncating open emptied a frame that a bind mount covered](bugs/truncation-under-a-new-mount.md)
- [Two mounts' renames of one source both succeeded](bugs/two-renames-both-succeed.md)
- [Segment checks take a busy leader's processor, and writes are refused at 90% load](bugs/unbatched-segment-probes.md)
- [A replica copy restarts, and one query could stall a partition](bugs/unbounded-replica-work.md)
- [A directory kept its new volume after a recovery had undone its move](bugs/undone-move-keeps-volume.md)
- [The snapshots of an undone volume could be neither read nor deleted](bugs/undone-volume-kept-snapshots.md)
- [Leader changes stopped the compaction of a full cluster](bugs/unfinished-deletions.md)
- [A second restore released the first one's hold, and a failed sync left a false backup](bugs/unfinished-restores-and-backups.md)
- [A test expected `ESTALE` for a commit that a restore had overtaken](bugs/unknown-append-across-restore.md)
- [An unlock during a page write discarded later stores](bugs/unlock-during-page-write.md)
- [A failed unlock was applied, and a successful one was not](bugs/unlock-results.md)
- [`unpublish` damaged the tree that a restore had returned](bugs/unpublish-damaged-restored-tree.md)
- [`unpublish` made a volume unreachable](bugs/unpublish-hid-a-volume.md)
- [`unpublish` left an empty listing for a process that had entered before `publish`](bugs/unpublished-empty-listing.md)
- [A new node that accepted no connections stopped the replacement of voters](bugs/unreachable-node-blocks-voter-repair.md)
- [Bad sectors accumulated in the data of backups](bugs/unreadable-sectors-of-backups.md)
- [`futimesat`, `setxattrat` and `removexattrat` gave `ESTALE` beside replacements](bugs/unrecognized-calls-by-path.md)
- [A creation gave `EIO` and was applied; a `chmod` succeeded and was not](bugs/untrue-create-and-chmod-results.md)
- [The update of a frozen file failed beside a truncating open](bugs/update-saw-old-generation.md)
- [Updates of dirty mappings delayed other files](bugs/updates-write-single-pages.md)
- [The upgrade test failed when the host's disk stalled](bugs/upgrade-test-on-stalled-disk.md)
- [Backups of 0.4.0 were checked by wall clocks, and gave false loss reports](bugs/version-1-backups.md)
- [`backfill wait` succeeded for a file without any shard](bugs/wait-misses-lost-range.md)
- [`backfill wait` ignored the data of backups](bugs/wait-skips-backup-data.md)
- [A conversion skipped the tree of an unfinished `unpublish`](bugs/walk-took-refusal-for-removal.md)
- [The watchdog kept the mount busy after a takeover](bugs/watchdog-kept-mount-busy.md)
- [`access(W_OK)` succeeds in a snapshot](bugs/writable-access-in-snapshot.md)
- [`status` showed writable space while writes gave `no_space`](bugs/writable-space-too-early.md)
- [In an outage, a write waited behind a page fault or an attribute change](bugs/write-behind-kernel-lock.md)
- [A write from a mapping hangs until the end of an outage](bugs/write-from-dropped-page.md)
- [In an outage of 3 s, a write killed the reader of a mapped page](bugs/write-kills-mapping-reader.md)
- [The default write depended on lease recovery](bugs/write-lease-default.md)
- [Writes kept set-id bits](bugs/writes-kept-set-id-bits.md)
- [Wrong shards stayed in backups and after unverified rebuilds](bugs/wrong-shards-not-corrected.md)
- [A removed ACL took effect again in copies on XFS](bugs/xfs-restored-removed-acl.md)
- [`sendfile` and a small copy returned zeros beside a truncation](bugs/zeros-beside-truncation.md)
