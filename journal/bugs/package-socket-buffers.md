# The installation did not apply the `net.core` settings

Found by a model reading the package.

## How it showed

By reading only: the socket buffer limits would have kept their old values until a reboot.

## Cause

`postinst` selects settings by prefix, and lacked these two.

## Fix

It names them. The script was not run, because it changes settings of the whole machine.

## Test

`tests/cluster/test_package_settings.py` compares the prefixes with the shipped settings.
