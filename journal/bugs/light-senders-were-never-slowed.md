# Light senders were never slowed

**How it showed.** On 30 machines, one kernel was a little over its capacity. Its node ran 29,000 turns a second after 40 s, 18,000 after 135 s, and 11,000 after seven minutes.
Unacknowledged frames grew from 0.14 to 5.1 million, and 0.4 million waited at its gate. No connection had over 80 KiB under way, so no sender was slowed. `vats move` timed out, and nothing had recovered after nine minutes.

**Cause.** Every rule slowed one heavy flow, and none below the slowest pace of 64 KiB a second. A sum of light flows had no bound.

| Option | Verdict |
|---|---|
| Lower the slowest pace | A slowed object queues all its calls a second time. The backlog only moves from the outbox to dearer rows, and calls that never touch the link wait too. Not built. |
| Hold all of a kernel's timers while any link is behind | Every kernel has a link to the overloaded one, so the whole cluster's timers would stop. Not built. |
| Hold a vat's timers while its call waits in a queue whose first frame is a second old | It bounded the backlog, at 7,000 frames. Overdue timers ran at full speed whenever the queue was young. |
| The same, with 200 ms on a link that has lately held one | Also 7,000. A kernel sends that many in 200 ms. |
| **Hold them for any call that waits, for as long as the link keeps running out of room** | Chosen: 2,100 to 3,900, after a first peak of 6,400. |

Those figures are from the simulator, where 200 payers on fixed schedules offered 2,000 calls a second for 30 s to a kernel that takes 1,000. With no rule, the backlog reached 29,700 and a call waited 29 s.
In every variant the kernel kept its 1,000 calls a second.

**Fix.** A link is crowded from when a frame has waited a second for a peer that answers, until it has had room for a second. A vat that adds a call to a crowded link fires no timer until that call has left, or for ten seconds.
Its due timers go into its own line, whose alarm is set again. No row changes its form, and a new leader, which knows of no wait, simply rings that alarm.
A link moves whatever programs do, so this wait cannot be part of a deadlock. A flow with a backlog in a queue of its own is left to its window, as before.

The excess is now out of sight, as overdue timers. So `status`, `vatline_link_crowded_seconds` and the alert report how long a link has been crowded.

On two local nodes, a thousand payers offered about 8,500 calls a second. The machine was busy, and each is one run.

| Unacknowledged frames after about | 10 s | 20 s | 30 s | 40 s | 50 s |
|---|---|---|---|---|---|
| 0.6.0, with turns of 0.2 ms | 17,739 | 47,054 | 68,173 | 105,587 | 142,000 |
| This, with turns of 0.5 ms | 948 | 828 | 941 | 839 | 894 |

`bench overload crowd overload --vats 2000 --seconds 20` offers twice the capacity from light payers. Each ran once on that busy machine, so the times are rough. Neither kept the 90% that is the aim.

| | Unacknowledged frames at the end | The neighbour's p50 and p99, ms | Goodput, of a capacity of |
|---|---|---|---|
| 0.6.0 | 281,118 | 22,116 and 42,918 | 79% of 112,000 |
| This | 6,353 | 77 and 710 | 78% of 96,000 |

**Cost.** A link that is not crowded tests one flag for each frame, and a timer tests that a map is empty. On a crowded link, a sender's timeouts and its other timers are late too. That includes the time in which a link works off a long outage.

Senders behind other vats, long inboxes and the limit of ten seconds were [dealt with later](backlogs-did-not-reach-their-timers.md).

**Test.** `LightSendersTest`.

Found by: an independent test on separate machines, by a model.
