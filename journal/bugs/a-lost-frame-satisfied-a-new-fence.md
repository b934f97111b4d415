# A lost frame satisfied the fence of a new one

**How it showed.** A kernel was overridden while the one peer that had seen its lost commits was away. A vat sent that peer 101, and gave the reference to a third kernel, which sent 102.
The peer returned, refused 101 and stopped its sender, but ran 102.

Found by: a test on real nodes, after a lead from an independent test of `abandon`.

**Cause.** 101 took a position that a lost frame had had. A [fork](new-calls-took-lost-numbers.md) guards only the link itself, and a third kernel's fence has nothing but the position.

| Option | Verdict |
|---|---|
| The receiver doubts fences | It need not know that anything has happened to the sender. |
| Hold references back until the peer confirms the fork | One absent peer would stop a kernel's traffic with all others. |
| Put the fork in the fence | Every carrier of a fence would have to add it. |
| **Skip the positions** | Chosen, on paper. It is what names already do. |

**Fix.** From cluster version 5, each link skips 2³⁰ positions before its first frame after an override. The skip stays a gap at the receiver, so a fence that names a lost frame which never came also waits, and is stranded by `abandon`.
A gap of exactly that size lacks no frame, so acknowledgments pass it.

**Cost.** One row at each peer for each override.

**Later.** That left five cases, which [skipping by age](../design/skipping-lost-numbers.md) ends from cluster version 6.

The fix also turned a wrong order into an endless wait, which an independent test of it found. If only an abandoned kernel saw the lost commits, the overridden one goes on serving, so nothing strands a call whose fence names a lost frame (`OverriddenFenceTest`).
Such calls [are now stranded](calls-waited-for-a-skipped-position.md).

**Tests.** `OverriddenPastTest`, from `aLostFrameDoesNotStandIn*` to `aLinksFirstCall*`.
