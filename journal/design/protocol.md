# The protocol's frames and finer rules

The [manual](../../docs/internals/protocol.md) gives the ideas and their words. These are the rules that were needed beyond them. The reasons are in
[folding](folding.md), [weights](weights.md), [splices](splices.md), [cycles](cycles.md), [moving vats](moving-vats.md) and [abandoning](abandoning.md).

## Frames

Acknowledgments say how far a link has been received, and how far it has passed. Positions that are known to have passed are
left out of fences. Frames within one kernel need no packet, but they have positions and go through the gate too.

| Frame | Goes to | Meaning |
|---|---|---|
| Call | the target's home | A message, or a chain of them, and what to do with the outcome. |
| Count | the home | Adds to or subtracts from a reference count. |
| Watch | a promise's home, and onward | Subscribes a kernel. Whoever passes a promise sends this for the recipient, whose calls [do not wait for it](../bugs/waits-for-a-region-that-is-cut-off.md). |
| Resolved | the subscriber, directly | The final outcome. |
| Close | a promise's home, and onward | A holder is done with the old path. |
| Splice | the resolved object's home | Holds a holder's direct frames until its calls on the old path have arrived. |
| Resolve | a resolver's home | Decides its promise. |
| Unseen | a result's home, and onward | Its maker gives up its count without a look, so a failure is listed for the operator, or kept. |
| Verdict | where a call failed | Its maker has looked at last, or let the result go. |
| Stranded, Renew | a frame's sender; the home | See [lost kernels](../../docs/internals/protocol.md#lost-kernels). |
| Debit, Debited | a call's source; where the call waits | An answer has come for a waiting call, and [counts against its connection](../bugs/late-answers-uncounted.md). |
| Inquiry, Retired | a promise's home; the asker | Which promises of a long `via` nobody holds any more, so that they can be [left out](../bugs/paths-of-promises-that-nobody-holds.md). |
| Credit | a call's source | The call is no longer under way. It also says whether its receiver is behind, which gives the source a [window](../../docs/concepts/overload.md#how-a-sender-is-slowed). |

Counts, closes, credits, Unseen frames and acknowledgments are lazy: they wait up to 100 ms for other traffic to ride on, and an acknowledgment of
less than 8 KiB waits up to 400 ms. A lazy frame never
enters a fence that someone else could be given.

## Promises

**Forwarding.** A resolved place sends each call on through a handle of its own, with a new result place at the next home,
and resolves the old result to the new one. The watcher travels inside the call, so the last kernel answers the caller. A
tail call is the same operation, and **Relay** does both. A forwarder never shortens. A call that goes on to an object or a
resolved place in the same kernel keeps the result place that it has.

**Convoys.** Every call of a pipeline is forwarded again at each hop, so only a [limited convoy](convoys.md) follows a call that is on its way
to an object. The place that the next call comes to *halts*: it keeps its calls, and watches for its own
value. They then leave as the next convoy, which costs one more one-way delay. A place that has heard nothing in ten seconds
forwards after all, because that is how a call that waits for itself is found.

**One case is slower.** A copy of `p` names its **past**: the last call that it follows, and whose that was. Other vats'
calls become the holder's **inheritance**. A call of its own that is sent later is behind them, and so is the answer to its own
watch if they came with its first copy. If it has neither, the seam opens when its close arrives along the old path. That
is as late as without shortening, and no later.

**Retirement.** A place goes when it is resolved and nobody holds it. A holder gives up its count when it is told. An entry
that the vat no longer mentions *lingers* until its last frames have passed, so that a vat which is given the same reference
again cannot overtake itself. A promise's last frames include its splice, so that nobody who is given it by that vat can either.

**Cycles.** A frame that finds a place in its own `via` breaks that promise. A call that waits for its own result is found by
its **lineage**, in constant space. Settled promises whose values contain each other form **loops** within one c-list, and
are freed there by trial deletion.

## Folding

| The turn… | The call carries | Tables it needs |
|---|---|---|
| ignores the result | nothing | none |
| only calls it, in its next send | that next message, as a further step, up to 64 | none |
| only returns it | the reply of the call being served | none, if that reply had no place |
| only waits for it, with no timeout | a watcher | one entry, at the caller |
| stores it, passes it, or races it | a watcher and a place's name | a place at each hop, until the caller is told |

So a vat's ten-hop chain is one Call frame a hop and one Resolved, and a million tail calls run in constant space. Where the
caller can still send on the result, each tail call to another kernel pins a forwarder. After 256, the last place waits for the final value
instead.

## Reference counts

A reference inside a waiting message is a **copy**, and belongs to no c-list. If it is a promise, its **ticket** keeps the
answer for it. When the message moves to another kernel, the answer goes along, or else a new watch is sent for that kernel.
An answer for which a call has no room is [left at its home](streams.md), and asked for again.

`Recount` counts every reference again from the rows of all kernels. The simulator calls it.

## Moves

**Detours.** A kernel that gets a frame for an object which has left relays it, and keeps its position from passing until the new home confirms. Later
frames on the same way follow at once. The confirmation also tells the sender's kernel the new home. A handle then turns there, behind a splice if frames may still be on the old way.

**Homes.** An object's maker knows its vat, and the vat's *birth kernel* knows where it is. So a reference that was idle through any number of moves finds its
object, and a kernel that the vat only passed through keeps no forwarder. Places, resolvers and tickets stay where they were made until they retire.

| **Leaving** | The source | The vat |
|---|---|---|
| Copying | Sends its saved rows by the page, and each change in the batch that makes it. It gives up after a minute of silence. | Runs at the source |
| Stopped | Forwards its waiting calls, then sends the *cut* with its seams | Waits |
| Clearing | Deletes its rows | Runs at the target |
| Settling | Waits for the birth kernel, and for all that the vat had sent to pass. Until then its entries linger, and its next move waits. | Runs at the target |

## Stranded frames

After the repairs, a frame whose fence names a lost position leaves the gate *stranded*. A call is rejected, and a count still applies. Its position strands later frames in
turn, and its sender is told before it hears that the frame has passed. A renewal passes even so, and gives its handle a clean fence.
