# A truncating open of a frozen file made its change in a lookup, and then again

Found by three models that tested the mount's kernel caches, recorded histories and a studio's programs.

## Symptoms

| Overlap with an open with `O_TRUNC` | Result |
|---|---|
| A rename | The moved frame was empty, and the job wrote to a new file: 137 of 300 |
| An outage | The open gave the definite `EIO`, and the frame was empty: 11 of 37 |
| Another mount's append | The acknowledged append was erased: 81 of 800 |
| An outage of over 10 s on a hard mount, a replacing rename, a deletion | `ESTALE` |
| An earlier open of the same thread that had given `ENOENT` | `EPERM` |

## Cause

The SETATTR was refused with `ESTALE`. The lookup of the kernel's repetition then recreated the file, because a record of the thread, valid for 10 s, said so.
The call resolved the name again, could fail in four further requests, and truncated a second time. The kernel's only repetition was used up.

## Fix

The mechanism is replaced; [the design](../../docs/design/immutable-files.md#truncation-on-a-mount) has the steps. The lookup changes nothing and returns a reserved node.
The SETATTR commits once, by inode, through the lock fence. No record of a call has a timeout. A CREATE that meets an existing file registers, and then either recreates or truncates.

## Options

| Option | Why not |
|---|---|
| Commit in the first SETATTR, and pin the result for the repetition | The repetition resolves the ancestors again, and can fail after the change |
| Commit in the OPEN | The kernel's checks for a truncation follow it: `ETXTBSY`, security modules, a queued request's breaker |
| Move the readers' node whenever it is closed, without reading the system call | Its node id and generation are those of the old contents, so every file handle would be stale on other mounts. It remains the fallback of a repetition |
| One private node per call | Two renders on one mount would have two kernel inodes for one writable generation |
| Register the writer in the repeated lookup | A lookup would change the cluster again |

## Mistakes

The first version let a reader's lookup prefer the node at the entry, which after a refused call was the private one. The reader got `ESTALE` twice.
`test_truncating_open_that_the_kernel_refuses_changes_nothing` found it.

It also reserved a node for a caller without write permission. A model testing the change saw the readers' paths marked "(deleted)", and other opens stalled for 1 s.
A first fix only required that the mode allow the write, which left non-members of the group and quotas. The lookup now evaluates the caller's groups and the ACL, and the space if the file has readers on this mount.
Judging by the request's one group id would have spent the kernel's repetition for every user of a supplementary group.

## Remaining limits

- The open gives `ESTALE`, with no change, if the file freezes between its lookup and its open in both attempts, and a reader on that mount holds the second generation for over 1 s.
- A reader's lookup between the call's lookup and its SETATTR unhashes the writer's dentry, so `/proc/PID/fd` shows "(deleted)". The descriptor works.

## Tests

`test_write_once_histories.py` checks seeded overlaps against all serial orders, also through an outage, with and without `hard`. Both of its cluster tests fail on 0.6.0.
`test_write_once_trees.py` has the other kinds of call.

## Cost

Each lookup of a frozen file reads its caller's system call in `/proc`. A render makes one more query, for the quota, but resolves its name less often and makes no second truncation.

The table has medians of 200 calls in ms, for three alternating runs on 14 local nodes with frames of 100 kB. The host had a load of 150 from other work, so the differences are within the noise.

| Call | 0.6.0 | Now |
|---|---|---|
| Write a new frame | 19.9, 7.4, 17.9 | 16.0, 20.1, 18.4 |
| Render it again | 27.0, 30.4, 34.9 | 26.8, 27.1, 21.9 |
| `open` and `close` of a frozen frame | 0.74, 1.00, 2.80 | 0.48, 4.09, 2.55 |
| `stat` | 0.59, 1.80, 1.36 | 0.57, 1.65, 2.59 |
