# A start waited for a disk that began to hang during its recovery

## Symptom

Found by a model that read the project's own records. A node whose disk passed the test write, and then hung, did not start with
its other disks.

## Cause

Recovery makes blocking calls on the event loop, and creates objects that belong to it.

## Fix

On a node with several disks, each such call runs on a thread that owns its arguments, and the loop waits for it. After a minute
in which that thread has not run, the disk fails. A fixed timeout would also fail the opening of a large store. Cost: one thread
per call during a start, and one more virtual call per disk operation.

Restarting the process without the disk does not work: `execve` waits for the hung thread, and so does a service manager.

## Tests

`test_node_starts_without_a_disk_that_hangs_during_its_recovery`, for a data disk and for that of the replicas.
