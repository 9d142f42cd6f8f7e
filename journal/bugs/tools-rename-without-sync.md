# `get` and `cluster init` could leave an empty file after a power loss

Found by a model testing the operator's tools on XFS.

## How it showed

After the shutdown ioctl, the destination of `get` and `init.toml` had 0 bytes. The next `cluster init` then used the default name, port and settings. ext4 hid it, because it flushes a file that replaces another.

## Cause

Both renamed a temporary file without syncing it.

## Fix

`write_text_file` always syncs. `get` syncs a file that replaces an existing one, which costs one flush per such file. A new destination is not synced, as with `cp`.

## Test

`tests/cluster/test_local_durability.py` checks the order of the system calls.
