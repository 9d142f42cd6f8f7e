# Attempts to break extent runs, paced merging and updates of frozen files

A model that wrote none of this code read the three changes and tested them on real clusters, so this review is model-labelled.
It covers [extent runs](../decisions/extent-runs.md), [the pacing](../decisions/merge-pacing.md) and [updates of frozen files](../bugs/refused-update-erased-frozen-file.md), at `a33e46e1` and `c04004e5`.
**It found no lost or wrong byte, and changed no code.**

## Readers of extent and reference rows

| Reader | Why a run is safe for it |
|---|---|
| Marking, sealing, live bytes, hole punching | All read `read_reference_page`, which returns whole runs. A split or a frozen file's copy adds references only at the run's position or later |
| Compaction | It needs no order between pages, and filters a prefix by each extent's own offset. A mark precedes the deletion |
| Snapshots, diffs, mirrors | A preserved row has one extent. Live runs go through `scan_runs` |
| A backup's retention and its list of segments | They read only the key's segment, and a run has one segment |
| A backup's completeness | It counts a run's extents, and pairs the rows by their key suffix |
| `fsck` | It keeps the ranges of the segment in which a page ends |
| Retained files, quotas | They use the inode's `allocated_bytes`. A frozen file's copy does not count as usage |
| `verify-replicas` | It compares rows. Run boundaries depend only on the log and the format version |
| The write buffer's `insert` | A layer has no row beyond the size in a region that it serves, so the key is absent |

## Random load against a model of the bytes

Six threads changed 24 files of a volume with a quota, half of them write-once, through two mounts and the Python library. Epochs took 4 s, and the commit grace period 2 s.
Seven runs of 3 to 6 minutes made:

| Operations | Count |
|---|---|
| Interleaved appends | 356,498 |
| Overwrites; truncations; hole punches | 2,082; 1,259; 1,275 |
| Renders of up to 700 writes; opens of a frozen file, most of them for an update | 1,294; 1,812 |
| Readers of a frozen generation that first read up to 35 s later | 1,235 |
| Bytes compared | 6.8 GB |
| Segments that `gc run` deleted | 638 |
| Killed leaders | 27 |
| Backups, each followed by changes, `gc run`, `restore-path` and `restore` | 11 |
| `admin recover` of all groups after the erasure of 8 of 9 metadata nodes, while the load paused | 3 |

The runs also took, compared and deleted snapshots, updated a mirror, and killed all nodes while the load paused.
Three started on 0.7.0 and upgraded 15 nodes one by one under load, with one mount of each release. They downgraded the leaders and two other nodes, saw the finalization refused, upgraded again and finalized.
No file operation failed, and every `fsck` and `verify-replicas` passed. The first two runs did not check the snapshot diffs, because of a mistake in the script.

## Updates of frozen files

| Attempt | Result |
|---|---|
| Three mounts open one file for writing and close it unchanged, so that it freezes many times per second. A failure would fall back to `O_TRUNC` | No failure in about 7,500 opens |
| Counters under `flock` and `lockf`, with `ftruncate` to 0; a lock on a read-only descriptor; SQLite. Four processes on three mounts | Exact, through up to 99 generations |
| A 30 MiB file under a quota of 40 MiB | The usage stays 30 MiB |
| An exceeded quota | The write or the truncating open gives `EDQUOT`, and the contents stay |
| 15 ms into the open of a file of 6,000 extents: a kill of the mount or of the leaders, a snapshot, an unlink, a truncation, a rename | The old reader and `fsck` are correct. The unlink and the rename give `ENOENT` |

## Leads that are no data loss

- After `admin restore`, a few extents outlived the deletion of all files. A backup has the claims on retained files, and the restore returns them.
  In a separate test, such a file was deleted within two minutes of the remount that the command asks for. 0.7.0 also keeps it at first.
- By reading only: the leader proposes the deletion of an abandoned partial copy by its inode id. If an update's last batch precedes that entry in the log, the complete copy is deleted without its 8 s.
  A reader whose claim has not arrived then gets `ESTALE`. That needs an update within one commit's time of the copy's expiry.
- By reading only: a new leader paces its first pass of compaction until it loads a page with a segment that needs a rewrite.

## Not tested

Hole punching in fragments on a full cluster, a recovery from a lagging replica, a mount's takeover during an update, the Python module of 0.7.0, the gateways, and the pacing's rates.
