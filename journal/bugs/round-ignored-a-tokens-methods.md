# A round called a method that its token might not

Found by: an independent test on real nodes.

**How it showed.** A token with `--methods balance` was widened with `--role deploy`. `vatline call` still refused `charge`, but `vats each` ran it.

**Cause.** Only the command refused that pair of rights, and only among its own options. A round checked the token's names, and not its methods.

**Fix.** The map refuses to give the role `deploy` to a holder with only some methods. Tokens that already have the pair remain, so a round checks its method too.

A token that may deploy can still take on a round that another token opened. That round makes only the call that its opener was allowed, and checking it would need a new message between hosts.

**Test.** `HoldersTest.aHolderWithOnlySomeMethods*` and `RoundsTest.aRoundCallsOnlyItsTokensMethods`.
