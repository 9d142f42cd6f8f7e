# A bit that flips in a client before encoding is stored (no fix is possible)

## Symptom

Found by a model that read the project's own records. It was not reproduced. A flip between a cell's checksum and its parity makes
the cell unreadable.

## Cause

The client's memory holds the only copy until the shards are computed.

## Fix

None. Verifying the cells again after the parity would close a window of microseconds. A flip during the much longer wait before
the checksum, or in the application's buffer, cannot be told from the data. The guarantees now state that they assume correct
memory in the writer.

## Tests

None: without a hook in the encoder, a flipped bit is just other data.
