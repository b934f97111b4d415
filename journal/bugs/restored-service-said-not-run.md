# After a restore, a service said that a call had not run

**Found by** a review of the manual's caveats.

**How it showed.** A call that was on its way to a service at the backup was made by the old cluster. The restored one gave it up as `NOT_RUN`.

**Cause.** Only calls that the service had already accepted were doubted.

**Fix.** A restored cluster's services never say `NOT_RUN`. A restored timer can send anew, at any later time, a call that the old cluster also sent, and nothing in the backup says how long the old cluster went on. The cost is that calls which really are new lose that certainty too.

**Test.** `ServicesTest.aCallThatHadNotReachedItsServiceAtTheBackup*`
