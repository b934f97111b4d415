# Topics that nobody used any more used up a kernel

**Found by** a review of the design of 0.6.0, and by an independent test on real processes.

**How it showed.** One program emitted to 1,000 topics, as if it put an account's name in each. After their entries were dropped and its vats ended, another program's first `emit` still failed with `TooLarge`, in 3 runs of 3.

**Cause.** The limit counted every log that a kernel had ever had.

**Fix.** It counts the logs that have an entry or a subscriber. An emit that brings an idle topic back into use is checked like a new one.
From cluster version 7, an idle log moves under another key, so that neither that count nor the report of lags reads it. The host forgets its copy of such a topic's empty list.
Names no longer have a bound, so listing the subscriptions reads all of a shard's rows, where it stopped at 10,000.

| Option | Why not |
|---|---|
| Delete an idle log | A vat's head has a position in that log. One that began again at zero would have void pointers, and lose entries. |
| Only filter the logs | Each new topic and each report would read every name that had ever been used. |
| A limit for each program | It needs a count for each program in each kernel, through moves. A topic that has a subscriber is already never refused. |

**Cost.** Each name that has ever been used keeps one small row in each kernel that had it, and one at its shard for the edition.

**Test.** `IdleTopicsTest`
