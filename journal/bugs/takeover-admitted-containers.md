# The takeover socket gave `/dev/fuse` to a container

**Found by** a model that checked the mount's assumptions about Linux.

**How it showed.** A process with uid 0, without capabilities and in its own PID namespace, received the FUSE descriptor and the mount's state. A successor also accepted such a process's state.

**Cause.** An abstract socket has no permissions, and both sides compared only the uid.

**Fix.** Each side requires its own PID and user namespaces, and `CAP_SYS_ADMIN` if it has that, or else its own mount namespace.
Always comparing the mount namespace would refuse a restarted container. `SO_PEERCRED` does not suffice for the successor: a parked mount's listener outlives its creator, whose id can be reused.
So the successor checks `SCM_CREDENTIALS`, which the kernel also adds to the message of 0.6.0.

**Cost.** A successor with fewer privileges than the mount is refused.

**Test.** `test_root_of_a_container_gets_no_state`, `test_state_from_a_container_is_refused`.
