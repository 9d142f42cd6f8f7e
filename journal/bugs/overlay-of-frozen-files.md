# overlayfs over a write-once tree gave `ESTALE`

Found by a model testing the mount; a regression of the new truncating open. A container that overwrote a frozen lower file got `ESTALE`, or could not read its copy afterwards.

The lookup took the caller's `O_TRUNC` for its own, and returned a reserved node. overlayfs never truncates the lower file, and keeps that dentry.
A lookup now reserves nothing if the caller's kernel stack has a function of overlayfs. That costs one more read in `/proc` per truncating lookup, and needs `CAP_SYS_ADMIN`.

Reserving only in the kernel's repetition would need no stack, but would leave no repetition for a rename or a deletion.
The test is `test_overlay_overwrites_a_lower_file`.
