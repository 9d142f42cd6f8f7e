# The loss of the source left a mirror's directory with neither version of a file

Found by a model testing the operator's tools. Five storage nodes were lost while a run updated a rewritten file in place. The target kept 64 MiB of the new and 32 MiB of the old version.

A directory target now writes the changed bytes to a staged file, and changes the file only once it has them all. That writes overwritten bytes twice. Appended bytes go to the file at once, and are cut off after a failure. Without space for the staged bytes, the update continues in place.
A target volume has the snapshot of its last run.

A model testing the first version found two regressions. It staged appends too and kept the staged file while applying it, so a grown file that fitted stopped the mirror for good.
It also unlinked the staged file before writing it, which a mount fences.

Replacing every changed file by a whole copy would also cover a kill during the update, but would send 100 GB for one changed block.
The test is `test_target_keeps_one_version_of_a_rewritten_file`.

**Cost.** A directory target writes overwritten bytes twice.
