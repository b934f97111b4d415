# While one slow vat had a long inbox, its whole kernel took in 1 MB a second

Found by: an independent tester (a model), on real nodes.

**How it showed.** One turn sent 60,000 calls to a slow vat in its own kernel. For the minutes that they took, 20 MB from another kernel to an idle vat beside them needed 21 s, and not 1.4.

**Cause.** All waiting mail comes off one budget for grants, and about 16,000 calls for one vat use it up. All links together then got only the least grants, though none of them added to that inbox.

**Fix.** An inbox counts as at most 256 messages, and 48 more for each that has come in the last one or two seconds. One that gets little mail thus stops holding the links back, and one that is
being flooded counts as before, wherever the flood comes from. The same 20 MB took 1.6 s, in a single run.

**Cost.** A new flood for such a vat gets the grants of an idle kernel until its first calls have come: 5,200 more calls of 1 kB in the simulator. Calls so large that the least grants bring
under about 300 a second come faster than they did, and are bounded by their senders' windows. No format or protocol changed.

**What stays open.** While a flood keeps an inbox that long, all links into its kernel still share about 1 MB a second, or a few thousand small calls. A grant is for a link, and is given before
the receiver knows which vats the frames are for.

| Option | Against it |
|---|---|
| Cap what one inbox counts as | Tried, at 256. A flood of 30,000 calls left its sender within two seconds, where 22,000 should have stayed. A hot vat's backlog would gather in its own kernel, which is [what grants prevent](../design/working-off-a-backlog.md). |
| Give a link back the bytes of frames that went to short inboxes | Not built. A flood that comes through a quick vat or waits at the gate would look harmless. |
| Grants for each flow | Not built. It needs a new protocol, and stored frames do not say whose they are. |

**Test.** `LongInboxTest`. What stayed open here was [mended later](../design/busy-neighbours.md#where-a-slow-vats-backlog-waits), by a form of the first option.
