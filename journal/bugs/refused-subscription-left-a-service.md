# A refused subscription left a service behind

**Found by** an independent test of 0.6.0, on real processes.

**How it showed.** At cluster version 5, `vatline topics subscribe payments ledger` failed with "topics need cluster version 6", in 3 runs of 3. `vatline services` then listed `ledger`.

**Cause.** The command creates the service first, and the subscription can still be refused: for the version, for a 33rd subscriber, or during an `abandon`.

**Fix.** After a refusal, the command ends the service if it has just created it. Any other failure leaves the service, since the subscription may have been made.

| Option | Why not |
|---|---|
| Ask for the version first | It covers one refusal of three. |
| Subscribe first, and then create the service | A name that a vat has would then leave a subscription behind, which fills quotas. |

**Test.** `SubscribingTest`
