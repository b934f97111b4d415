# Dropped references past the first 1,024 waited for an unrelated cut to heal

Found by: an independent tester (a model), on real nodes. The [fix for dropping many references](dropping-many-references.md) caused it.

**How it showed.** One call within a kernel waited at the gate for a node that was cut off. Another vat there dropped 3,000 resolvers, and most of their promises failed only at the heal.

**Cause.** Lots joined the queue of the entries that linger for the kernel's own frames, behind the entry of the stuck call. In a quiet kernel nothing looked at that queue again.

**Fix.** What a step puts off has a queue of its own, which waits for no frame.

**Cost.** None. Lots that an earlier build queued are still taken from the old queue.

**Left.** By reading, lots that move with their vat wait until the move has settled, which a cut can delay.

**Test.** `ManyReferencesTest.whatWasPutOffDoesNotWaitBehindAnEntryWhoseCallIsStuck`.
