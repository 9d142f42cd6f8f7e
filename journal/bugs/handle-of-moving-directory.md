# The handle of a directory gives `ESTALE` during its move (not fixed)

**Found by** a model testing the gateways, also in 0.6.0.

**How it shows.** The gateway's kernel has evicted a directory that another mount moves 10 times per second. 41 of 2,501 GETATTR requests gave `ESTALE`, and none without the moves. The next request succeeds.

**Cause, by reading.** The kernel's `reconnect_one` asks for the parent, lists that for the name, and looks the name up. After a move between those steps, it gives up.

**Attempt.** The kernel accepts a failed search if the dentry has been connected meanwhile. So `look_up_parent` called `DirectoryRelocator::update_parent` before its reply, without that function's check for a name.
A thread of the mount then looks up the directory's whole path, and repeats that after a move. On two real mounts, on a loaded machine:

| `open_by_handle_at` of an evicted directory | Unchanged | Attempt |
|---|---|---|
| `ESTALE`, with a move every 0.1 s | 82 of 1,408 | 0 of 1,087 |
| `ESTALE`, with continuous moves | 168 of 1,129 | 0 of 1,300 |
| The slowest of those calls | 78 ms | 777 ms |
| Median without moves, if the parent is cached and the grandparent has 8,000 entries | 2 ms | 9 to 12 ms |

**Why it was not kept.** It removes the error, so FUSE permits a fix. But every uncached directory handle would list all ancestors and make a system call on the mount itself, and a restarted gateway has only such handles.
By reading, the relocator also repeats a search that cannot succeed for 10 s, as for a handle outside the mount's root, which gives `ESTALE` at once today. It was not tried with Ganesha.
That risk is larger than one error that a repetition clears.

**Next step.** Start the relocator only after a miss: at the end of the old parent's listing, or when the lookup of the listed name finds another inode or none.
That needs a record per thread. The kernel holds the old parent's lock and the name's dentry meanwhile, so a move back to that name needs its own handling.

**Other options.** The mount could fail that listing with `ENOMEM`, the only error that does not become `ESTALE`, but that is no success either.
Or it could keep the directory from moving during the three requests, with a read lease. A gateway [takes none](nfs-reply-hid-remote-creation.md), and no request marks the end of the call.

**Cost.** None.

**Test.** `test_handle_of_a_directory_is_valid_during_its_moves` is expected to fail.
