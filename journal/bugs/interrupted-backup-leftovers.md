# An interrupted backup left its file and its retention

## Symptom

A killed `admin backup` left `FILE.partial-XXXXXX`, and a retention that kept deleted data for all of `--retain-hours`. A repetition removed neither.
A backup that failed while the controller was unreachable also left its retention, without any file.

## Options

| Option | Verdict |
|---|---|
| Continue the file | Not built. The replicas' snapshots expire after 30 s, and pages of two instants are inconsistent |
| Release the retention that has the same name | Not built. Names are truncated and not unique, and the timer's script uses a new name for each attempt |
| A short retention that the command renews | Not built. Each renewal changes the cluster map, and a paused command would lose its backup |
| Record the ids in the partial file's name, and lock the file | Chosen. No stored format or message changes |

Each attempt scans its directory before it retains anything. It renames an unlocked partial file, releases that backup, and then deletes the file.
An attempt that cannot release its own retention leaves its file, truncated.

Releasing a finished backup would lose data, so these rules apply:

| Rule | Prevents |
|---|---|
| The rename precedes the release | A backup finishes after its release, on a file system that does not share locks between machines |
| The name has the file's inode number, and the file has one link | A copy that `rsync` or `cp -l` made during a backup releases it |
| The file has the owner of the new backup's file | Another user's file releases a backup |

## Limits

- Without another backup in that directory, the file stays, and the retention expires as before.
- A kill between the creation of the file and its first rename leaves an empty file. It has no retention.
- The name is not synchronized. After a power loss of the command's machine, a retention can lack its file, and then only expires.

## Tests

`InterruptedBackupTest` and `test_backup_cleans_up_after_a_killed_command`.
