# Unused POST tickets outlasted keys and sessions

**How it showed.** At 5470916f, seven of the audit's ten settings reported 1 to 16 timers left over, and then skipped the check that all tables are empty. In each kernel that was the number of tickets' timers in a backup.

Found by: an independent tester (a model), on real nodes.

**Cause.** Every POST with no key takes a ticket. One that was never used lasted ten minutes, even where the operator had set keys and sessions to last one. The audit waits 90 s for all that a caller left to go.

**Fix.** A ticket lasts as long as a key, but at least a minute and at most ten. The audit is unchanged. Making it wait ten minutes would have hidden any leak that ends sooner.

**Cost.** None at the default settings. With shorter keys, a redirect that is followed later than that answers `Resent`.

**Test.** `KeyLifetimeTest.anUnusedTicketGoesWithTheKeys`.
