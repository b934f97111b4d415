# A call overtook one that an abandoned kernel had relayed

**How it showed.** One of about 1,000 runs of `sim --abandon` broke send order. Each call ran once.

**Cause.** Ann calls an object that has moved, by way of its old kernel, and lets it go. Her entry lingers until that kernel says that the call has passed. Once it was abandoned, all frames to it counted as passed, so the entry retired. But the kernel had relayed the call, which was still under way between two survivors. Ann was given the object again, with its new home and no fence, and her next call arrived first.

**Fix.** The repair that gives a kernel up says whether the survey saw a frame that a lost kernel relayed, or the stand-in for one. If it did, a later one says when none is left. Until then:

- An entry that follows a loss lingers. If Ann is given the object again meanwhile, her reference is stranded, as if she had kept it.
- So does the entry of a promise that she called, since an unresolved copy would take another way. If Ann has moved, word of a stranded frame goes to her old kernel, so any entry that she brought along lingers if it has a fence.
- No survey is the last, and a gate strands a renewal like any other frame. A vat's own object has no entry that lingers, so its next entry follows a lost position.
- A survivor that relayed a call to a lost kernel strands it at the first repair. It used to do so at once, when the caller might not yet know that a repair was to come.

The last survey ignores the fences of entries that have been let go. Otherwise their stranded positions would stay until another `abandon`.

The first fix let a program's own `renew` overtake the call. But a renewal gives up the lost calls, and not the order of those that run.

**Other options.** Only the second was built.

| Option | Why not |
|---|---|
| Keep the entries until the first repair | The call can be under way for longer. |
| Keep them until the last repair | Letting go would fail to mend a reference during every `abandon`, and not one in a thousand. |
| Ignore `renew` until the last repair | A program that renews and retries on `Stranded` would nearly always fail again. |
| Have a renewal wait at the gate | If the lost kernel had relayed it, it would wait for itself. Those sent after the first repair [now do wait](renewal-was-stranded-behind-a-relay.md). |
| Put off the first repair until the call has arrived | It may wait for a lost frame, which only that repair gives up. |
| Have a survey free each entry | One that is let go after the last survey's cut would stay until another `abandon`. |
| Strand the relayed call instead | After a second relay, nothing in it says that it came through a lost kernel. |

**Tests.** `LateRelayTest` has a client, and `AbandonedRelaysTest` has eight more ways, each of which broke the order.
