# `chmod 700` over NFS left the rights of an ACL's users

**Found by** a model testing the gateway. [The reduced modes of a gateway](nfs-gateway-ignored-acls.md) caused it, so 0.6.0 was not affected.

**How it showed.** A directory with the mode 2770 and a named user was reported as 2700. `chmod(0700)` succeeded, but stored 770, and that user kept all rights. A setuid file behaved alike.

**Cause.** Before a copy or an allocation, the kernel clears set-id bits by sending the mode that it knows without them. The mount keeps the stored permissions then, and took every such mode for the kernel's.

**Fix.** It does that only on a gateway, not for a directory, and not if the caller is in a call of the `chmod` family.

**Rejected.** Storing every such mode would let any writer's `fallocate` reduce the mask.

**Cost.** On a gateway, such a change reads the caller's system call.

**Test.** `test_chmod_that_removes_a_set_id_bit_sets_the_mask`.
