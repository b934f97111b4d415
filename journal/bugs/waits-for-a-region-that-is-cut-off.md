# A call between two healthy regions can wait for one that is cut off

Found by: a model that operated real nodes.

**On objects, order demands each wait.** `CutOffKernelTest` has twelve vats call and pass each other while one kernel is cut off, and works out from their own turns which calls must follow which. Every call between the other two kernels that waits must follow one that never got out.

**On promises, one wait was not demanded.** Whoever passes a promise sends its home a watch, which carries the recipient's count. That watch was the copy's fence.
If the giver was cut off between the two packets, the recipient's calls waited for the heal. So did calls on a promise that the giver had resolved to this one.

**Fix.** A copy now has the giver's fence, as an object's has, and names the watch beside it. Only two kinds of frame follow the watch: the one that gives the count back, and the watches for further copies.
A handle keeps that position in the field that an object's handle has for its refill, so no row changed. A copy whose fence is its watch keeps the old form.

## Why it is safe

Gina passes `p` to Rob, and her watch is held up.

| What must hold | Why it does |
|---|---|
| Rob's calls follow Gina's | Her fence names her last call, and he has her fence. It also names the call that makes the place, until that has passed. |
| The place is there when his call comes | Her release follows the watch, and his follows the watch and his calls. So she is counted until he is. If she is not counted yet either, the same goes for her giver. |
| No count falls to zero early | Each subtraction follows its own addition. |
| The answer to his watch covers her calls, so that he can shorten | The watch still follows her fence. |
| If he learns the value another way, he overtakes nothing | His splice waits for his counted calls, or for a close that follows his fence. That close is now sent apart from the one that gives his count back. |
| A `via` keeps `p` while he holds it | Pruning looks for a count that is not a forwarder's. Hers is one until his is. |
| Gina's kernel is abandoned | Her count is never released, so the place stays until the survey sets the count by the handles that exist. His calls are stranded only if hers are lost. His watch is lost, so a repair fails `p` for him, as before. |

**What failed.** An early trial gave a copy that follows no calls no fence at all. Dozens of seeds failed, since its release could overtake its count.
The first form of this fix let Rob's watches for others pass Gina's. One random run in 250 then never ended: a value that holds its own promise starts a watch with each answer, until the first one is answered.

**Later.** Rob still heard the outcome of `p` only after the heal. He now sends a [spare watch](outcome-waited-for-its-giver.md).

**Cost.** A passed promise carries its fence, which is mostly one position or none. A plain call pays nothing.

**Test.** `CutOffKernelTest`. In five runs on nine real nodes, a region that had only clients was cut off for 20 s, and no call from the other two waited for the heal.
