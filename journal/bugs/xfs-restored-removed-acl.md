# A removed ACL took effect again in copies on XFS

Found by a model comparing the code's assumptions with the kernel's source.

## Symptom

A user whom `setfacl -b` had removed could read the `get -r` copy and the mirror.

## Cause

XFS shows root each ACL also as `trusted.SGI_ACL_*`. `put -r` stored that as an ordinary attribute, and XFS enforced it when it was written back.

## Fix

Those names are neither read from nor written to local files.

## Tests

`test_acl_aliases_of_xfs_are_not_copied`

## Cost

None. Other programs still copy such an attribute that 0.6.0 has imported.
