# `.snapshots` exposed files that were never readable

## Symptom

A file below a directory of mode 0700 was deleted, and its directory was then moved to a public parent.
Any user could read the file as `DIRECTORY/.snapshots/NAME/file`. A `chmod` that opened the ancestor had the same effect.

## Cause

The kernel checks the directories on the path. Those above `.snapshots` are live, so nothing checked the snapshot's versions of them.

## Fix

The lookup of `NAME` follows `parent_id` in the snapshot up to the volume's root, and applies each mode and ACL to the caller.

| Option | Verdict |
|---|---|
| Report a stricter mode for `NAME` | Not built. One ACL cannot require membership in two groups |
| Report a mode that depends on the caller | Not built. All users share the kernel's attributes |
| Check at the lookup, and let the kernel cache the entry | Only if everyone may search all ancestors. All users share that entry too |
| Check at every lookup | Chosen otherwise. The mount caches the ancestors for 1 s, so partition 0 gets no more requests than before |

## Limits

- A request has no supplementary groups, so they come from `/proc`. That shows the wrong credentials for nfsd, including all capabilities.
  So only uid 0 overrides the check, and a caller whose ids differ from those in `/proc` must pass with any supplementary groups.
  A caller that this refuses can use the `.snapshots` of the volume's root, where the kernel checks every directory.
- The lookup needs the partitions of the ancestors. If a damaged snapshot lacks an ancestor, only uid 0 passes.
- On kernels that invalidate an entry after a failed lookup, a refusal can cause `stale-getcwd` for another process. On Linux 7.3 it did not.
- By reading, a directory whose rename is concurrent with the cut can have its old `parent_id` in the snapshot. Its old ancestors then apply.

## Tests

`test_moved_directory_does_not_expose_its_private_snapshot` and `test_snapshot_keeps_the_mode_of_the_volume_root` failed without the fix.
`test_snapshot_ancestors_grant_the_same_access_as_the_kernel` compares the check with the kernel's, for 120 random ACLs and four users.
