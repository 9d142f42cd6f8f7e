# A pending repair fails creations beside a refused removal (open)

Found by a model testing the repair after `admin recover`, in 3 of 3 clusters. That repair caused it.

A creation waited 8 s and gave `EIO` while `rm` was being refused in the same directory of a mount. Probably the client repeats the removal while the kernel holds the directory's lock.

No fix was tried, and there is no test. The refusal stays, because a removal before the repair could delete a file.
