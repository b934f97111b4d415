# `abandon` lost a creation that waited in a pause, or undid its move

**Showed.** Two accounts were opened during a pause, and `vats move` confirmed that both were in region b. Region d was then abandoned. One account was gone
with its deposit, and no failure was listed. The other was made in region c, where it had been before the move. By reading, an export could also miss
such a creation between two turns, and 20,000 of them cost their shards about a core in polling.

**Cause.** [The first fix](vat-made-during-a-pause.md) of a paused creation ended the half-made vat, and kept its order at the name's shard, with a spare copy
in the kernel that had given it back. The kernel that a list showed had neither. A move changed one number in the shard's row.

**Options.**
- Have a move carry the spare copy along. Rejected: that is a second protocol for moves, with its own races against `abandon`, and the export's gap and the polling stay.
- Keep the order only in a step of the kernel that is to make the vat. Rejected: one place, but still with its own move, relisting, retirement and export.
- List the half-made vat as built. Rejected: lookups would succeed before a constructor that may throw.
- Leave the half-made vat where it is, and tell the shard its root for the shard's own use. Chosen. The first fix had rejected this together with the option above.

**Fix.** A paused vat's constructor waits in its inbox, as it did in 0.6.0. When the builder sees the pause, it tells the shard the root (`HeldVats`).
The shard then lists the vat, and moves and ends it by the means that it has for any vat. The creator and all lookups still wait for the constructor.
If that fails, the builder asks the shard to end the vat, which may have moved. Moves, retirement, backups, exports and `abandon` see an ordinary vat with one call waiting.

That deleted the spare copies and their relisting, the scheduler's exception for an unborn vat, the mark in its state, the failure `VatPaused`, the export's special cases, and the shard's polling.

**Costs.** It waits for cluster version 7. The builder's step has a timeout, to notice a pause that begins before the constructor's turn, but no longer saves the order.
If the builder's kernel or the name's is abandoned and the vat survives, it is listed as built, so a lookup answers while its calls still wait.

**What is left.** If the vat has moved and its builder's kernel is abandoned, nobody hears how its constructor ends. If that then throws, the name stays
taken by a vat that refuses every call, until it is ended. The failure is listed.
The repairs could ask such a vat whether it has been constructed, and end it if not. That was considered and not built: it needs a message that no program sees, and one that passed the constructor's call would end a sound account.

**A test that changed.** `itKeepsItsPlacementOrFailsAfterItsKernelIsLost` demanded that a creation be placed anew if its kernel was lost, which took the second copy.
`itIsLostWithItsKernel*` demands that its creator is told and its name is free, as for any vat there.

**Tests.** `HeldOrdersAfterALossTest`, `MadeDuringAPauseTest`, `ExportTest.moneyAddsUpOnItsWay*`.

Found by: an independent test.
