# One story whose kernel is out of reach stops all the others

**This bug is open.** The fix below was built, in 46a21eac1, and then undone. An independent test let a story's kernel go down, moved the vat,
and destroyed the vat's old kernel. The story kept 1 of 6 turns, where 0.6.0 keeps all, since the queues do not move with their vats. A stall
is better than that loss. A next attempt could put a vat's queued turns back among its entries when it is handed over.

Found by: an independent review of the design, in the simulator. The [runs with bystanders](../design/crossed-runs.md#bystanders) then met it in 26 of their first 80.

**How it showed.** One recorded turn had its story's shard in a region that was cut off. None of 500 later turns of another vat in its kernel was filed after a minute, though their shard was up.
That vat passed its quota, and its next `emit` failed with `OverQuota`.

**Cause.** A kernel has one batch of recorded turns under way, which waited for every shard. A vat's entries are deleted only in order, so all later ones stayed too.

| Option | Verdict |
|---|---|
| Go on once the parts are sent, since a link keeps them | Rejected. If the shard is then abandoned, all turns of the outage are lost, where the heir used to get them. The link would also fill toward the cap that it shares with calls. |
| A position for each shard | Rejected. The vats would still fill their quotas. |
| Pass every turn through a queue for its shard | Rejected. It adds a write and a delete to each recorded turn. |
| **Queue a batch only if it has no answer after two seconds** | Chosen. Later turns join a shard's queue for as long as that has any. |

**Fix.** `UnfiledTurns`, from cluster version 7. The queues are a table of the kernel's host. Each has one page under way, which goes to the heirs if its shard is abandoned.

**Cost.** A timer for each batch. Queued turns count toward no quota, like filed ones, and no longer show as the history's lag. They stay in their kernel when their vat moves, and are lost if that kernel is abandoned.

**What failed.** The first version moved a failed page to the heir's queue, and sent the next page to the lost shard. It filed 250 turns in each rest of five seconds.

**A design for the next attempt,** which has been judged only on paper. Keep the late turns in their vats, in a second topic, so that they move as any entries do.

- A host notes each shard that has left a part unanswered for two seconds, until that part settles. That bounds what waits in the link.
- In the turn that finds a shard so noted, an act copies that shard's entries of the batch to the second topic of their own vats. The first topic then goes on.
- The second topic is read once through whenever a note is lifted, by the same rule. So it is not rewritten again and again during an outage.
- Late turns would still count toward their own vat's quota, but no other turn would wait behind them.

**Test.** `StoryOutOfReachTest`, whose first case is expected to fail. The runs with bystanders demand stories only while no kernel is cut off.
