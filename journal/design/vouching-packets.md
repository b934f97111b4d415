# Packets vouch for the time

**The problem.** When [every turn that uses time asked a peer](clocks.md#only-turns-that-use-time-ask), the simulated peak went from 72 to 92 µs of processor time a call, and from 6.7 row writes to 12.4.
A peak call has 0.38 such turns. Each was held across a seal, so its stall, its vat, its vat's mail and its wait all became rows. Those nodes were 80 ms apart, and a nearer peer would cost less.

| Option | Verdict |
|---|---|
| Hold a turn with fewer rows | The vat still stops for a round trip, so its mail still becomes rows, and its callers still wait. |
| Apply the turn, and delay the seal until the answer | Every vat would wait, and with no peer the kernel would stop. |
| **Ask only after input that may be from a later time** | Chosen: 7.0 writes. |

A stale time is wrong only for what follows from input that came after the sleep. Anything else could as well have run just before it. So each packet between kernels carries its node's time at the seal,
which is as good as that node's answer to a question. Any other input puts the whole node in doubt, until a later question is answered. So do a packet whose time is over a second off,
one from a node whose clock has jumped, and three seconds without an answer. The doubt is the node's and not a kernel's, because kernels on one machine sleep together.

`ClocksTest.aCallThroughAnotherNodeSeesTheTrueTimeAfterASleep` fails if packets' times are ignored.

**What is left.** A node that clients call every few milliseconds is always in doubt, and pays the full price. Following the doubt from vat to vat would spare those that only other nodes call. It was not tried.
In a larger region, a kernel that uses time a lot now [asks before it takes a client's packet](../measurements/thirty-machines.md#one-client-put-every-node-in-doubt-of-the-time).
