# Pacing the storage journal

## Problem

Group commit starts a write as soon as the previous one ends. On one-core machines at 3,500 shards/s, that made 2,300 disk requests
per second, three per batch, and every packet waited behind their kernel workers.
