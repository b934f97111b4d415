# A move's last step read every seam, however many had come

Found by: a model that read an earlier fix for long steps.

**How it showed.** Seams were counted only before a vat stopped. If a kernel was silent and many promises were resolved after that, the cut read them all. Kept chains could likewise gain any number of answers.

**Cause.** The cut found the vat's seams, and sent its chains, in one step.

**Fix.** From cluster version 5, a stopped vat's seams are searched for and copied a page at a time, and each batch sends those that it changes. After the cut they are deleted by the page, as they are at a target whose move fails.
The search's place is only in memory: a new leader begins again, and a second copy does no harm. Once the vat stops, its kept chains leave further answers at their homes, and watch them again at the target.

**Not chosen.** Waiting until there are few could last for ever, since the stopped vat may be the holder that must close them. A move cannot be called off once its calls are being handed over.

**Cost.** A vat stands still for one more batch for each 512 seams in its kernel.

**Tests.** `LongStepsTest.aCutIsWithinTheLimit*` and `keptChainsTakeInNoAnswers*`.
