# One HTTP request grew a node's memory without a limit

Found by a model testing the libraries and file commands.

## How it showed

A chunk header without a line end added 310 MiB for 300 MiB of input, without a key.

## Cause

Beast limits the request header, but not a chunk header, and the buffer had no maximum size.

## Fix

The buffer is limited to 16 KiB. The request has no body, so this is the only storage that input can grow.

## Test

`tests/cluster/test_http_limits.py`.
