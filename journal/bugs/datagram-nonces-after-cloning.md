# Datagram nonces repeated after a virtual machine was cloned

**Problem.** The nonce was a counter, and the key lasted for 2^22 datagrams. Two copies of one
process's memory encrypted different shards with the same key and nonce. With GCM that reveals the XOR
of the plaintexts and the authentication key. `fork()` makes the same copy, so a unit test shows it:
parent and child produced equal ciphertexts for a common prefix.

**Options.** CPU time per datagram with OpenSSL 3.0, as the best of 15 batches of 5,000 calls on a busy
host. The encryption itself takes 332 ns for a response (60 bytes) and 890 ns for a shard (1,400 bytes).

| Nonce | Response | Shard | Verdict |
|---|---|---|---|
| `getrandom` for each datagram | +379 ns | +379 ns | The kernel's generator is cloned too. It is reseeded at once only if the hypervisor has a generation id device |
| `RAND_bytes` | not measured | | Its state is in the cloned memory |
| AES-256-SIV instead of GCM | +4,100 ns | +6,000 ns | Correct, but 8 times the cost, on the receiver too |
| GMAC of the plaintext, then one AES block | +307 ns | +560 ns | Correct, but a construction of our own |
| **SipHash-2-4 of a counter and the plaintext** | **+105 ns** | **+606 ns** | One standard pseudorandom function, and the cheapest pair |

**Decision.** SipHash with a key that only the sender has. It needs nothing from the hypervisor. Copies
repeat a nonce only for the same counter and plaintext, which gives the same datagram: a replay, which
the protocol already tolerates. Among 2^22 nonces of 96 bits, two collide with a probability of 2^-53.
A write of 14 shards and 14 responses costs 10 us more, which is 0.5% of its 1.95 ms.

The header keeps its 24 bytes, because a 13 KB write must still fit an MTU of 1,500. The key id shrank
from 16 to 8 bytes for that. Two senders with the same id share a key but not their nonces, which is harmless.

**Not covered.** An open TLS connection of a cloned process repeats its record numbers, as in any
program that uses TLS. The peer ends the connection at the first record that does not follow.
