# A restarted client's call ran before its own saved calls

**Found by** an independent test of the clients, on real nodes.

**How it showed.** A named client called a result of `service` while the service was paused or cut off, and restarted. The new process awaited its lane, as the manual says. Its call ran in place 104, 169 and 213 of 1,001 after a pause, and in place 10 of 61 after a cut.

**Cause.** A session follows its calls on a promise only once it is told the promise's object. The end of a process let go of the promise, so the session was never told.

**Fix.** From cluster version 7 on, a lasting session keeps such a promise until it has settled, and tells the answers for one lane in the order asked. [The design](../design/lanes-that-nobody-holds.md) has the options. Having the first process await its lane was rejected, since that only weakens the promise.

**Test.** `LaneQuestionsTest` and `UnsettledLanesTest.aRestartedClient*`.
