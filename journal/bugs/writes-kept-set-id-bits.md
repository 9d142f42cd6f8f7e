# Writes kept set-id bits

**Found by** a model testing the libraries and credentials.

**How it showed.** With a root-squash key, the Python module gave a setuid-root file new contents. On a mount, a non-member's write kept a setgid bit without group execution, which ext4 clears.

**Cause.** The client chose whether a write clears the bits, and the libraries never asked for it. The partition had the rule of Linux before 6.2.

**Fix.** Under root squash, the leader sets the request's flag before it logs it. 0.6.0 applies that flag too, so this needs no finalization. It also removes set-id bits from a mode that comes with a size.
The libraries set the flag unless the caller is root. From version 3, it also applies to a truncating creation, and the mount can say that the caller is outside the file's group.

**Cost.** The mount reads the caller's groups for each write to a setgid file without group execution. `chown(-1, -1)` by a non-owner still succeeds without an effect: FUSE passes neither id.

**Test.** `RootSquashClearsSetIdBitsAtEachChangeOfTheContents`, `test_library_clears_set_id_bits_unless_root_has_full_rights`, `test_only_a_member_keeps_a_setgid_bit_without_group_execution`.
