# A holder's rate

**The problem.** One bank submitted 30,000 payments, and another bank's payments went from 0.6 s to 15.5 s. An operator had no way to slow the first.

| Choice | Options | Why |
|---|---|---|
| What is counted together | The cluster, **a node**, a kernel or a session | One count for the cluster needs a round trip between regions, or leases that a cut-off node cannot renew. A count for each session is defeated by opening more. |
| Where the rate is kept | In the grant, or **beside it in the token** | A grant's bytes travel with calls to hosts, and a holder's rights can only widen. A changed token already makes its clients connect again. |
| How a session waits | Only by the window that its client is told, or **by leaving its packet unread** | A window counts bytes, and a client could ignore it. The wait is the one that a request has for memory. The window is narrowed too, since acknowledgments wait behind requests. |
| A request with many calls | Split it, refuse it, or **let it run up a debt** | It must be saved whole, and a rate only delays. |
| The certainty of a 429 with a key | `NOT_RUN` or **`UNKNOWN`** | The first attempt with that key may have run, so `NOT_RUN` could make a caller pay twice. A 503 has the same rule. |

The web port has a count of its own, which only decides on 429. What it lets through is counted again in its session, which bounds a batch or a chain that has many calls.
Tickets are not counted there, or a POST with no key would cost three calls. Other questions to a host have [a count of their own](../bugs/rates-counted-the-wrong-calls.md).

`RatesTest` has sessions under crashes, resets and partitions, with a tally that refuses any call out of order. `WebPortIT` has the 429.
The random runs have a holder with a rate in `SharingTraffic`, and fail if its calls are not counted.

## Second reading

This was an independent reading, by a model.

| Looked at | Result |
|---|---|
| The certainty of a 429 with a key | `UNKNOWN` is right. The port refuses before it looks the key up, so it cannot tell a first attempt from a retry whose answer was lost. Looking it up would cost the call that the rate is there to save. A batch counts as keyed. |
| A worker whose holder has a rate | At 1 or 2 calls a second its heartbeats alone were over the rate, and an attempt of 8 s ended with "its worker's silence". Exchanges and flushes are no longer counted. |
| The same, with other calls waiting in its session | The heartbeats waited behind those. A worker already had a second session, for uploads. It now also uses that when its last exchange is still unsaved at the next beat. Joining a service is not counted, or that session would wait too. |
| Whether that second session can repeat or reorder an attempt | No. It offers no room and sends no report, so it gets no job and ends none. It only resets a worker's silence. |
| Whether it dodges the rate | Calls on what `joinService` returns still count, but for exchanges. The joins themselves are free for any holder, as exchanges were, so a rate does not bound those two. |
