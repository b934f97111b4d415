# A surviving vat answered `Abandoned`

**How it showed.** A vat had left the kernel that made it, and that kernel was later abandoned. Calls from some kernels then failed with `Abandoned` or `Stranded`,
also after `--renew`, while other kernels reached the vat. A lookup straight after the command could fail too.

**Cause.** An old home finds an object by way of its maker and its vat's birth kernel. The survey stored a **redirect** in every kernel for each object that some handle would seek that way.
It missed four ways to an old home.

| Way | Fix |
|---|---|
| A hint in memory, which no survey sees | A kernel drops its hints when it gives up on the lost one. The survey counts a hint that is still in flight as a handle. |
| A redirect from an earlier loss, whose object has moved since | The survey counts each stored redirect as a handle, and so rewrites it. |
| A kernel that was added later has no redirects | A copy that names a lost home is turned as it leaves a kernel or enters a c-list. A retiring kernel gives its redirects to its heir. |
| A node whose map did not yet have the new shards | The command returns only once every kernel's leader has that map. |

Storing a redirect for every surviving object of a lost maker would need no care about hints. It would cost a row for each such object in every kernel, and would not help a later kernel.

**Cost.** One detour for each dropped hint. A kernel that has redirects reads the copies of each message that it forwards. The command makes one more round to the kernels.

**Test.** `FindingSurvivorsTest`. `EvacuationTest` keeps the cases of a stranded root and of a call lost behind two relays. It restarts the caller's kernel first, since the hint that a move publishes
would let the call go round the failed route.

Found by: an independent review of cedfcb98, by models.
