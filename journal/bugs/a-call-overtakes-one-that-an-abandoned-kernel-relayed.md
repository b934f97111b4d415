# A call can overtake one that an abandoned kernel had relayed

This is open.

**How it showed.** One of about 1,000 runs of `sim --abandon` broke send order. Each call ran once.

**Cause.** Ann calls an object that has moved, by way of its old kernel, and lets it go. Her entry lingers until that kernel says that the call has passed. Once it is abandoned, `Links.passed` counts all frames to it as passed, so the entry retires. But the kernel had relayed the call, which is still under way between two survivors. Ann is given the object again, with its new home and no fence, and her next call arrives first.

**What might fix it.** Neither was tried.

| Option | Doubt |
|---|---|
| Keep such entries until the repairs have ended | Letting go would no longer mend a stranded reference before then. A relayed call may also wait at a survivor's gate for longer. |
| Keep them until a survey finds none of their calls left | It is whole, but they would stay until another `abandon`, as broken promises' entries do. |

**Test.** `LateRelayTest`, which is expected to fail.
