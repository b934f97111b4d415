# After a restore, a call that was on its way to a service got a new key

**Found by** a review of the manual's caveats.

**How it showed.** The old cluster and the restored one each made the call, under different idempotency keys, so its effect could happen twice.

**Cause.** The service made the key when the call reached it.

**Fix.** From cluster version 5, a kernel gives each call an id as its sender saves it, and a service uses that as the key. A sender cannot tell which references lead to a service, so every call's frame is about 15 bytes longer.

The name of the call's result would have cost nothing. But a one-way call has none, and two restores can give out the same names.

**What cannot be mended.** A call that is first sent after the backup. Say that a restored vat pays 5 to Ann. In one history the old cluster made that very payment, and in another it made a different payment of 5 to Ann. The backup is the same in both, and the key must repeat only in the first.

**Test.** `ServicesTest.aCallThatHadNotReachedItsServiceAtTheBackupKeepsItsKey` and `eachMessageOfAChain*`
