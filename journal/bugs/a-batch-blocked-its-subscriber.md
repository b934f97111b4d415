# A batch blocked its subscriber for ever

**Found by** an independent test of 0.6.0, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A receiver refused one entry. After `unsubscribe`, `subscribe -` and a new `subscribe`, the dropped batch was posted over 20 more times in 45 s, and no new entry was. | The host forgot the batch, but its call stayed first in the service's lane. | The host withdraws it, which gives it a deadline that has passed. A new batch does the same to the one ahead of it, which covers a subscription that ended before cluster version 7. |
| A receiver that takes 384 KiB answered 413 to a batch of 466,685 bytes of JSON, for ever. | Every attempt had the same entries. | The service gives a batch of several entries back after a 413, or after three failed attempts. The host offers half of such a batch at once, and allows an eighth more after each success. |

The size is in the step that awaits the batch, so it needs no table, and is forgotten once the subscriber has caught up. Both fixes wait for cluster version 7.

| Option | Why not |
|---|---|
| Put the list's edition in the lane's name | The old batch would still be posted for ever. |
| Have the poster split a batch at a 413 | It would not help a handler that runs out of time, or a server that just closes the connection. |
| Keep the small size until the subscriber has caught up | After an outage it would read one entry for each round trip, and might never catch up. |
| Double the size after a success | Every second batch would fail at a receiver's limit. With an eighth, about one in seven does. |
| A size for each subscription | An operator would have to find it, after the topic had stopped. |
| Count a worker's silence as a failure | A poll that acknowledges after 1.5 s is silent, and its acknowledgement must still count. |

**Cost.** While a receiver fails everything, a full batch is halved ten times, so it gets about 30 attempts at the policy's shortest delays. It then takes about 50 batches to reach the full size again.
A receiver that cannot be reached, or that sends `Retry-After`, is not treated so.

**The first fix posted in a burst.** The host skipped its rest of 5 s after any failure of a batch of several entries. In an independent test with `--attempts 1`, a receiver that answered 429 with `Retry-After: 30` got 11 posts at once.
The service now marks the failure of a batch that it gives back, and only that skips the rest. A batch that the policy gives up rests for 5 s as in 0.6.0, whatever the receiver asked for, and is then halved.

**What is left.** One entry that a receiver refuses still holds up the later ones of its kernel, since skipping it would lose it. The entries before it now get through.

**Test.** `StuckSubscribersTest`
