# A rate counted questions as calls, and a keyed chain as one call

Found by: independent tests on real nodes.

**How it showed.**

| Use | Result |
|---|---|
| 8 keyed POSTs a second that the vat refuses, under a rate of 10 | None got 429, and after 30 s the wait was 11 s. With references in the results it was 18.5 s. |
| 60 lookups with a call each, from Java, under a rate of 20 | They took 8.1 s. |
| A new named session, while its holder owed for 3,000 calls under a rate of 50 | `connect` threw `Unreachable` after 30 s. |
| Keyed chains of 200 calls, under a rate of 20 | 5,800 calls ran in 5.1 s. |

**Cause.** A session counted each message to a host as one call. That included the web port's own follow-ups, both of a client's lookups, and a session's claim of its name. So the port let in twice what the session let through.
A keyed chain is also one message to a host.

**Fix.** The session and the port both count each call of a chain. Questions that run nothing have a second count.

| Option for the questions | Verdict |
|---|---|
| Leave them uncounted | A holder could send any number of lookups, which its rate had bounded. |
| Count each as a fraction of a call | The session would still count more than the port, so a holder at its rate would fall behind slowly. |
| **A second count, at 16 times the rate** | Chosen. An ordinary POST asks at most three. |

A POST whose arguments name more than about a dozen vats or references can still wait in its session with no 429, if its holder sends those at its full rate.

**Test.** `RatesTest.eachCallOfAKeyedChainCounts`, `theQuestionsAround*`, `questionsAlone*` and `aHolderThatIsOverItsRate*`.
