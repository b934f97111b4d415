# A notice of a slow object outlived its leader

**How it showed.** A vat asked a worker with a job of about 15,000 calls once a second.

- The worker's leader was killed, and the new one finished the job. The vat still fired timers only once in 10 s, for 119 s after the job's end.
- The worker's region was cut off. The vat's timeouts and other timers fired once in 30 s, for 116 s. In release 0.6.0 the longest gap was 178 ms.

**Cause.** This came with [the notices of slow objects](backlogs-did-not-reach-their-timers.md). Only the leader that had sent a notice could take it back, and it did so in one packet.
The hearer kept the word for twice its wait and two seconds, and gave each step the whole wait anew. It never asked whether the teller was still there.

| Option | Verdict |
|---|---|
| The teller repeats its words as a lease | Up to 16,384 notices for each calling kernel in each period. Not built. |
| Void the words of a link that is silent | Not enough alone. A held vat sends nothing, and an idle link notices no silence. Not built alone. |
| Let a word serve each vat once | It needs a record for each vat and object, and a timeout still waits 10 to 60 s in a cut. Not built. |
| **A word stands only while its teller upholds it** | Chosen. |

**Fix.** A word names the kernel that gave it, and becomes void in three cases.

- The route to that kernel changes.
- That kernel has been silent for a second. While it has a word here, it is asked for a report at each review.
- A call has gone to the object, over a link that was not crowded, and no notice has followed in two seconds. That covers a lost release, and an object that has moved.

A void word frees the vats that wait for it, and the objects that were slow through it tell their own callers. If the queue is still there, the next calls learn of it again.

**Cost.** At most two more small packets a second each way, on a link whose peer has slow objects. A held vat's timers poll at least once a second, where they did so after a quarter of the wait so far. No format changes.

**What is left.** If only the releasing packet is lost, a vat that already waits sits out that one wait, unless another call goes to the object.

**Tests.** `SlowedTimersTest`, where a timer of one second fired once in ten seconds without the fix, and `SlowObjectsTest`.

Found by: an independent test on real processes, by a model.
