# A client's `end` that was held up before its kernel ended a later vat

**Found by** an independent test, on real nodes. 0.6.0 does the same.

**How it showed.** A session's kernel was frozen, and its client sent `end` for a free name. Ten seconds later that account was created through another region, and a deposit was confirmed. After the thaw the account was gone.

**Cause.** An `end` got its [stamp](../design/ends-and-creations.md) when the session's kernel took it. A failover, a slowed client or a holder's rate can make that much later than the call.

| Option | Against it |
|---|---|
| Refuse every `end` that arrives late | An ordinary `end` must work through a failover. |
| The client says how long the request has waited | It may then wait in the frozen node's socket. |
| Count from the node's welcome | One slow welcome, or a drifting clock, would misdate a whole connection's ends. |
| Give a late `end` its date as its stamp | The client's own creation, just ahead of it and as late, has a higher stamp. Backdating that too would break its order after other ends. |
| Compare the dates of an `end` and a creation | A vat that is made in a kernel whose time is an hour ahead could not be ended for an hour. |
| **A stamp also says how long its request waited** | Chosen, and the only one built. |

**Fix.** A client asks its kernel's time as it attaches, and beside a request if it has not asked for ten seconds (`KernelTime`). It dates each request that calls a host, and the kernel puts the wait into the stamp.
The shard backdates an `end` by how much longer it waited than the creation did, less a second (`Stamp.mayPrecede`). So an `end` that waited under a second is judged as before, and no date can let an `end` through that was refused before.

**A hole in that fix.** An independent test held a kernel's syncs for 15 seconds while a client connected, so the time that it was told was 15 seconds old, and it stayed so while the client was idle.
Its creation then seemed to have waited that long, which took the date off another client's `end` that was sent ten seconds before it. A confirmed deposit was lost.
Now a client asks again at once when an answer took over half a second, until one is quick or it has done so ten times in a row. Quick answers cost no packet more, and a link that is always slow costs ten for each connection.
Two other options were not built. Holding requests until an answer is quick would delay every client after a stall. Leaving a creation undated would refuse its own client's late `end` behind it.

**Cost.** Six bytes in a client's request to a host, one or two in a stamp, and one small packet to an active client every ten seconds. It needs cluster version 7.

**Left.**

- The window for a client's `end` is up to four seconds, and not three.
- A client of 0.6.0 dates nothing. An `end` through the web port is dated only once the node's own client has it.
- A date is too early by as long as the kernel's answer took, or by as much as the client's clock has lost since. Beyond a second, that can refuse an `end` of a vat that is no older than the error. A repeat works.
- The same error in a creator's date widens the window for other clients' late ends. It affects a creation that is sent between a slow answer and the next quick one, such as one that waited for a slow connection.
  After eleven slow answers in a row, it lasts until a question beside a request is answered quickly.

**Tests.** `LateEndsTest`, of which four cases failed before the fix and one more before the hole was mended, `KernelTimeTest` and `EndClockTest`.

**A time that was put back.** The same test put the nodes' clocks 15 s back. A client's offset could fall by only a millisecond a second, so its dates stayed ahead for hours, and its late `end` ended a later vat again.
An answer also bounds the offset from above, since the kernel's time was no later when the question left. `KernelTimeTest.aQuickAnswerIsBelieved*` shows it. The client still learns that only with its next question.

**Left, from that test.** After the cluster's time jumps forward, an idle client's first `end` is dated too early, and is refused for a vat that is younger than the jump. A repeat works.
