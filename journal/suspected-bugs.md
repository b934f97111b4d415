# Suspected bugs

Each was found by reading, or seen once and not explained. None has a test. Those that have one are the [known issues](../docs/known-issues.md).

## Could stop, wait or leak

| Where | What |
|---|---|
| Long steps | [Two scans](bounded-steps.md#what-still-grows) lack a bound. Clients' requests and hosts' turns claim nothing from the [node's budget](bugs/heavy-turns-filled-the-heap-together.md), so heavy ones in several kernels may fill the heap. |
| Compaction | A node that is killed during one may keep its disk full. |
| `nodes drain` | If it is interrupted between its two changes, surplus kernels may never be retired. |

## Misleading messages

| Where | What |
|---|---|
| The audit log | It has no entry for `cycles --collect`, `init` or `vats create`. |
| `MoveFailed` | One said that its target did not answer, though that kernel kept its leader. Crashing or pausing the kernel with the vat's name at ten moments did not repeat it. |

## Settled

| Suspected | What a test showed |
|---|---|
| Two turns near the limit on references can together fill the heap. | It is a known issue, though it took more than two. With a heap of 96 MiB a turn may send 57,000. Four that each sent 30,000 did no harm in one try. Eight that each sent 36,000 ended the node in five tries of eight. |
| Seams that come after a moving vat has stopped are not counted. | It is a known issue: a cut met 6,000 where the limit was 5,242. Making the cut wait would keep a stopped vat waiting for a silent kernel, though the heap was seen to fill only at five times the limit. |
| A feed's entry from an earlier release can be too large to read. | It is a known issue, for the second release alone: the first had no feeds, and the third has the limit. An entry of 74,000 promises of 1,400 bytes fails with `TooLarge`. |
| A JavaScript result is kept, and its failure is not listed, if only a field was awaited and then given up. | It is no bug. The package gives that wait an id of its own, which no disposal releases. So the wait is still open, and is given the failure. `unseen.test.js` shows that. |
| `chaos --spread` reports no recovery when it restarts a node 6 s after a region froze. | The fault was unfair, since a frozen process's TCP still answers. 417f7be5 made that region go silent, as a destroyed one does. A run with that fault then recovered, with no violation in 60,810 calls. |
