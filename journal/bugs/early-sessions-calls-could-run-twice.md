# A call that one of the first two releases gave to a client could say `NOT_RUN`, or be applied twice

**Found by** a review of the journal's admitted costs.

**How it showed.** A process was given a call before the upgrade, and its successor lacked the method. The caller got `NOT_RUN`. And `failures --retry` gave a call that had failed before the upgrade a new `callId()`.

**Cause.** Those releases saved neither how far a session's calls had been given, nor a failed call's id. Both gaps were read as "never given".

**Fix.** When such a session gets its next process, all its open calls count as given. A failed call to a client that has no saved id cannot be retried. Neither needs a migration, since the rows show what they lack.
A session that release 0.3.0 or 0.4.0 has already given to a new process looks like any other, so only what was given since then counts for it.

**Tests.** `EarlySessionsTest` and `SessionsTest.aFailedCallWithNoSavedId*`.
