# A symlink replaced the file to which it led

Found by a model testing the file commands.

## Symptom

`mv`, `put -r` and `get -r` exited with 0, and the only copy of the data was gone. `cp -as` makes such links.

## Cause

No command compared a symlink's target with the entry that it replaced.

## Fix

Each resolves the link from its old and its new location, in the cluster and on this machine, and refuses the same file. Without a mount, a dangling absolute target that ends in the destination's path counts as that file.

## Tests

`test_mv_refuses_a_symlink_to_its_destination`, and those for `put` and `get`

## Cost

Some lookups per symlink, and two per `mv`. The check and the rename are separate steps, as in GNU `mv`.
