# A loss of committed entries was not reported after 256 terms

**Cause.** An intact replica compares its log with the leader's list of term starts before it accepts a snapshot. The list had the last 256 terms.

| Option | Verdict |
|---|---|
| Keep all terms | The list is in every saved descriptor, and would grow for ever |
| Stop a replica that the list does not cover | Stops healthy replicas after a long outage |
| **Also keep the terms that some member may lack** | Chosen. The list grows by about 10 bytes per term only while a member is down, until it returns or is replaced |

A member that has been replaced gets no messages, and reports nothing, as before.
