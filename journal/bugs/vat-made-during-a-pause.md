# A vat that was made during a pause hung lists, rounds, moves, `end` and retirement

**Showed.** One account was opened while `acct/oslo/*` was paused. `vats list`, `vats each 'acct/*'` and `vats end` timed out, 3 of 3 times, and the round
never called the vats that were not paused. In the simulator, the kernel had not retired after five minutes.

**Cause.** A constructor is a turn, so it was paused. The vat existed in its kernel, but its name's shard had only a promise for it, and every request about
the name queued behind that promise.

**Options.**
- Run the constructor in spite of the pause. Rejected: it is the bad version's code, and can send payments.
- Refuse the creation. Rejected: a bank that has debited a deposit and sent the order would lose it.
- Let lists skip the name. Rejected: the creator's own list would miss it, and `end`, moves and retirement would still hang.
- Give the shard the unconstructed vat's root. Rejected: lookups would succeed before a constructor that may yet throw, and the creator's result could no longer be
  its place in the name's queue.
- Hold the order at the shard if the name is paused there. Not enough alone: a pause can come between the order and the constructor's turn.
- Have the kernel give the order back. Chosen, since a paused vat that is half made then cannot exist.

**First fix,** since [replaced](held-creation-was-lost.md). In a paused vat, the constructor's turn runs no code and fails with `VatPaused`. The builder passes the order to the shard, and ends the empty vat.
`HeldOrders` keeps it until the resume, and then orders the vat again, with the creator's caller. A held order is listed with its kernel, can be moved or
have a vat made beside it, and is cancelled by an `end` in its name's queue.

**What failed.** The shard first looked for the certainty `NOT_RUN`, which becomes `THREW` when a step passes the failure on.
And a vat that was ordered beside another first waited through one more step, so an `end` behind it in the queue came first. `MovedVatsTest` showed that.

**Costs.** It waits for cluster version 7. The builder's step saves the order until the constructor has run. A held order costs a host's turn every 750 ms.
An unborn object is marked, so that one from before the raise, whose order nobody has, waits as before and is not lost.

**Three bugs of that fix,** which a second independent test found before any release:
- `abandon` lost a held order with its name's shard, and listed no failure: an account and its deposit vanished, though its creator and its kernel survived.
  Undoing the fix would have brought back the hangs, and a copy in a row would have run the constructor with the operator as its caller. So the builder keeps
  a copy in a step (`OrderCopies`), which the repairs wake and send to the heir. The shard has the copy dropped before it builds or cancels, so that no heir
  revives an ended vat. That costs one round trip, after which the order is as exposed as any creation on its way. A move of a held order is lost with its shard.
- An order whose kernel was abandoned was placed anew with no regard to its region. It now keeps its placement, or fails with `NoSuchPlace`.
- About 1% of the ends of names that were created and ended repeatedly failed with `NoSuchVat`. A later end overwrote the note that an earlier one had cancelled an order.
  It was checked only on a real node: nine timings in the simulator did not show it.

**Tests.** `MadeDuringAPauseTest`, `HeldOrdersAfterALossTest`.

Found by: an independent test, and a review of the design.

**Exports.** An independent test found 1 to 3 deposits twice in 7 of 8 cuts during a pause, and up to 9 missing just after `resume`. The export
listed every order in a host's step, which now includes spare copies, and no row of `heldOrders`. It now does the opposite
(`ExportTest.moneyAddsUpOnItsWay*`). The same test moved a held creation and abandoned the kernel of its first order and its name, and the
creation was lost: a move changes only the shard's row, and not where the copy is. That [ended this design](held-creation-was-lost.md).
