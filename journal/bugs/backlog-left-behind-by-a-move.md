# A moved vat's backlog from the second release was counted for ever

**How it showed.** After an upgrade from cedfcb98 under load, every call was delivered, but four idle vats each still had 16 KiB undelivered.
A larger count would have slowed its vat whenever that was back in its old kernel.

Found by: a check of the promises on real nodes, by a model.

**Cause.** That release left a connection's count in the kernel where the vat had sent. Since the third release, the count moves with the vat, and credits follow it. So they passed the old count by.

**Fix.** A kernel that made a charge, and still counts it, keeps the credit. A migration could not move the count, since it sees only one kernel.

**Left over.** If the third release has already sent such credits on, their count stays.

**Test.** `SavedBacklogTest`, on a folder that cedfcb98 wrote.
