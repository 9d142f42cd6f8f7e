/* A scaled-down erasure code. The product's has FAULT_LIMIT 2 and DATA_SHARD_COUNT 10. */
#ifndef FAULT_LIMIT
#define FAULT_LIMIT 1
#endif
#ifndef DATA_SHARD_COUNT
#define DATA_SHARD_COUNT 2
#endif
#define WRITE_QUORUM (DATA_SHARD_COUNT + FAULT_LIMIT)
#define SHARD_COUNT (WRITE_QUORUM + FAULT_LIMIT)
