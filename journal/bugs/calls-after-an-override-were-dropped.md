# A call that was made after an override was dropped as a repeat

**How it showed.** An override gave up a commit whose one-way call another kernel had had. The next call to that kernel was confirmed and never ran, and `status` showed nothing.

**Cause.** A kernel learns that it has lost history when a peer has had more frames than it has sealed. If it sealed and sent new ones first, they took the lost numbers, and the counts agreed again.

**Fix.** In a kernel that has ever been overridden, each link of a new leader sends no frame until the peer has answered, and compares that answer with what had been sealed before. The loss then stops the kernel, as any that a peer sees does.
With this forced on for every kernel, 2,400 random runs found no false alarm and no hang.

**Cost.** In such a kernel, each link's first frames after an election wait for one round trip. Other kernels are not affected.

That mark was only in the leader's memory, so [a check by the receiver](new-calls-took-lost-numbers.md) has replaced it.

**Test.** `OverriddenPastTest`.

## Going on after a peer has seen the loss

Such a kernel can only be abandoned, or restored from a backup. The cheap cure was tried: on a contradiction, move the link's numbers forward to the peer's, in both directions.

| What the lost commit had done | Result |
|---|---|
| Answered a call with a string | The kernel served again, and was healthy. |
| Made an object, which a vat in another kernel kept | The kernel gave the object's name to the next one that it made. The kept reference then reached **that other object**, and the cluster looked healthy. |

So it was taken out. Skipping names, as a restore does, would cure that one case. By reasoning, it would still leave the weight that the lost commits gave out, promises that the peer has seen settled, and frames that were acknowledged
and are now nowhere, whose successors would run out of order. Mending those is the survey that `abandon` makes, but against a kernel that goes on running, where its premise does not hold: that nothing more will come from the lost side.

Found by: a model that tried to break earlier fixes.
