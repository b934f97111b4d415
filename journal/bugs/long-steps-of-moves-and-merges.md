# Single steps of a move or a merge ended leader after leader

Found by: a model that read the code, and then ran it on real nodes.

**How it showed.** With heaps of 256 MiB, a move ended every leader of its source, again after each restart. One vat had 16,000 failed pipelines of 15 KB, each with a promise in its arguments. So did 400,000 small ones, or 1.2 million seams of a region that was cut off.

**Cause.** Each of these steps took all its rows at once, and what a step touches stays in the heap until its batch ends. No turn was running, so nothing could be parked.

| Step | Fix |
|---|---|
| A cut sends the failed calls whose later messages have promises | They are weighed before the vat stops. If they would take half the heap, the move fails with `MoveFailed`, which says to retry or dismiss them. |
| A cut, and the start of a merge, read all of a kernel's seams | They wait while there is over one for each 1,000 bytes of heap. A move fails after a minute of that. |
| A page of waiting calls brought their promises' answers, uncounted | The answers count toward the page. |
| A target dropped what waited for a vat whose source was abandoned | It goes by the page. |
| An heir set the alarms that rang during a merge, and let go of the entries that it kept for one | Both go by the page, carried on by a saved alarm. No later alarm rings before the early ones are set. |

The last three were shown on bare kernels, by the rows in one step.

**Not chosen.** Kept calls and seams could go in pages too. But a dismissal or a frame can change either while the vat is stopped, so both would need their changes followed at the target. A refusal loses nothing.

**Cost.** Some moves that used to work are refused: with 256 MiB, 150,000 small failed pipelines had moved, and the limit is about 40,000. A drain waits for such a vat until an operator has dealt with its failures.

**Later.** Seams and answers that come after the vat has stopped [have a bound too](a-cut-read-every-seam.md). A cut connection's waits [go by the page too](cut-read-all-waits.md).

**Test.** `LongStepsTest`.
