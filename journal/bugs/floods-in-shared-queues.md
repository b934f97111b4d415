# One vat's flood held up others in three shared queues

Found by: an independent tester (a model), on real nodes.

| Queue | How it showed | Cause | Fix |
|---|---|---|---|
| Alarms | A loop set a million overdue timers, and a neighbour's fired 17 s late. | A step rang 64, while its turns could set thousands. | While some are overdue, a step also rings as many as have been set since the last. Turns wait while that fills the batch. |
| A link | After a cut of 20 s, 330,000 frames for a slow vat waited, and a bystander's new call had no answer in three minutes. | What had to go again became one run in the light flows' queue. | From 8 MiB up it goes into the heavy flows' merged queue, which light frames pass and heavy ones do not. |
| The directory | A loop created 150,000 vats, and lookups took up to 11 s. | A kernel's directory is one vat, with one inbox. | **Open.** Requests about a name keep their order by that inbox. |

**Cost.** A step may ring a batch's worth of alarms. A new light frame that must follow one in the backlog waits at the receiver's gate, and not in the outbox.

**What stays.** Timers that were set earlier, and come due together, still ring in one queue. A bystander's calls from during the cut are part of the backlog, since a stored frame does not say whose it is.

**Tried for the directory.** Its callers are slowed only once their kernel has over 8,192 messages waiting. Slowing them from 512 in its own inbox took the worst lookup beside 60,000 creations
from 10.3 s to 4.2 s, in single runs. That was not kept. A window counts bytes and not work, never stops its source, and cannot touch what one turn sends, so the wait had no bound. It would also slow every
other call from those sources to that kernel. A queue for each caller was not built: it must keep the order of requests whose callers have heard from each other.

**Test.** `BystandersTest`, and `SendQueueTest.aLongBacklog*`. What stayed open here was [mended later](../design/busy-neighbours.md).
