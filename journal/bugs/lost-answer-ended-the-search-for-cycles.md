# One lost answer ended the search for cycles

Found by: the random runs (`sim --abandon`, seed 322).

**How it showed.** The search failed with "a part of kernel 1 was lost on its way", though every node was up.

**Cause.** A question whose answer is lost or late is asked again, and gets the part after it. Only another replica could give the missing part, and only from cluster version 5. The search started again only if a leader had changed.

**Fix.** It also starts again for a lost part, within the same five attempts.

**Test.** `AdminClientTest.aSearchForCyclesOutlivesALostAnswer`.
