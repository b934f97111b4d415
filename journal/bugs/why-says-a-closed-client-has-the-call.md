# `why` said that a client which had closed had been given a call

**How it showed.** A call waited for the next process of a named client, and `why` said that it "has been given to" that client.

**Cause.** Since calls for a label are [passed over](calls-wait-for-a-closed-client.md) until it is published, the mark that `why` reads also moves on between processes.

**Fix.** A session with no process reports that none of its calls has been given.

**Cost.** None.

**Test.** `WhyTest.aCallThatWaitsForAClientsNextProcess`.

Found by: a model that tried to break earlier fixes.
