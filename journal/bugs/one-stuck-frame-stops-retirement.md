# One frame at a gate stopped all retirement on its link

**How it showed.** While a third region was cut off, one call that followed its call stayed at the gate between two healthy kernels. Every later shared promise and object entry of that link then stayed: 2,000 of 2,000.

**Cause.** An entry lingers until its last frames have passed, and a link reported that as one number.

**Options.** A list of parked positions overflows under one steady stream on the stuck reference, and an entry would have to know all its own positions. Targets are few, and an entry knows its own.

**Fix.** Once a link's oldest frame has been at the gate for two seconds, up to ten packets a second also list the targets of the frames that have been there so long, each with its first and last position. An entry
waits only if its own frame may be among those, and then in a second queue. The list is kept in memory, and a new leader makes it again.

**Cost.** A packet can end with that list, of up to 256 targets.

**Left.** [More targets, and relayed frames](many-stuck-targets.md), came later. A move still settles only when all that its source had sent has passed.

**Test.** `StuckFramesTest`.

Found by: an independent review of cedfcb98, by models.
