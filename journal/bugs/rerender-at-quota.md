# At a quota, a renderer emptied every frame and exited with 0

Found by a model that ran Blender in a write-once tree of a full volume.

## Cause

`O_TRUNC` discarded the old frame, the buffer accepted every write, and only `close` gave `EDQUOT`. Blender, `ffmpeg` and `echo` ignore that result.

## Fix

An open for writing of a buffered file, of any kind, first checks the cluster map for space and asks the partition for its quotas.
If a write would be refused, a truncating open of a file with contents fails. Any other open succeeds without a buffer, so `write` reports the error.
`truncate`, `ftruncate` and deletions still free space.

A memory of the mount's earlier refusals was rejected: each machine would lose its first frame.

## Test

`test_known_lack_of_space_reaches_open_or_write`, for a quota and a full cluster, in write-once trees, buffered trees and with `-o writeback`.

## Cost

One query per open for writing of an existing buffered file. A node of 0.6.0 ignores the question, so quotas are known only once the nodes are upgraded.
A limit that is reached after the open is still reported by a later write or by `close`.
