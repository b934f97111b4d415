# Suspected bugs

Each was found by reading, or seen once and not explained. None has a test. Those that have one are the [known issues](../docs/known-issues.md).

## Could stop, wait or leak

| Where | What |
|---|---|
| Long steps | Answers that come to a moving vat's failed pipelines after it has stopped are not weighed. One turn just within the limit on copies took 38 s to deliver on a busy machine, and its kernel changed leader. |
| Upgrades | A cluster that went from the second release to the third while a moved vat had a backlog [may still count it](bugs/backlog-left-behind-by-a-move.md). |
| Logs | The soak [fails its check of the whole disk](soak.md), at 12 to 14% where 10 is allowed. No log passed 65 MiB and no segment outlived 20 minutes, but no longer run has shown that their total levels off. |
| Forced stops | Three hangs and one crash of the JVM while they were built were never explained. The sweep of the JDK's methods is incomplete. |
| Scale | Chains that stayed slow on 24 nodes were not run again. On 600, [some stay slow after a cut](six-hundred-machines.md#a-region-cut-off-for-30-s) and were not traced, the balancer copies needlessly, and `abandon` was never run on a large cluster. With 700 ms between regions, one chain took 21 delays in place of 12. Of 600 more on starved cores, the worst took 13.4. |

## Misleading messages

| Where | What |
|---|---|
| `MoveFailed` | One said that its target did not answer, though that kernel kept its leader. Probably the kernel with the vat's name had none, and the time ran out meanwhile. |

## Settled

| Suspected | What a test showed |
|---|---|
| Two turns near the limit on references can together fill the heap. | It is a known issue, though it took more than two. With a heap of 96 MiB a turn may send 57,000. Four that each sent 30,000 did no harm in one try. Eight that each sent 36,000 ended the node in five tries of eight. |
| Seams that come after a moving vat has stopped are not counted. | It is a known issue: a cut met 6,000 where the limit was 5,242. Making the cut wait would keep a stopped vat waiting for a silent kernel, though the heap was seen to fill only at five times the limit. |
| A feed's entry from an earlier release can be too large to read. | It is a known issue, for the second release alone: the first had no feeds, and the third has the limit. An entry of 74,000 promises of 1,400 bytes fails with `TooLarge`. |
| A JavaScript result is kept, and its failure is not listed, if only a field was awaited and then given up. | It is no bug. The package gives that wait an id of its own, which no disposal releases. So the wait is still open, and is given the failure. `unseen.test.js` shows that. |
| `chaos --spread` reports no recovery when it restarts a node 6 s after a region froze. | The fault was unfair, since a frozen process's TCP still answers. 417f7be5 made that region go silent, as a destroyed one does. A run with that fault then recovered, with no violation in 60,810 calls. |
