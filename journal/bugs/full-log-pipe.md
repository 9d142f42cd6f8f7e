# A full log pipe hung a mount or node

**Found by** a model that tried the project's own suspicions.

**Symptom.** When the reader of the standard error stopped, a write to a deleted file never returned, and nodes stopped responding.

**Cause.** The event loop wrote each message itself.

**Fix.** A thread writes them from a queue of 1 MiB, which drops and counts the excess. An exit waits up to 1 s for it, and the child of a `fork()` starts with an empty queue.

**Rejected.** `O_NONBLOCK` would change the descriptor for the application too, and does nothing for files or syslog. spdlog's asynchronous logger joins its thread at exit.

**Cost.** A process that is killed can lose its last messages.

**Tests.** `LogDeathTest`.
