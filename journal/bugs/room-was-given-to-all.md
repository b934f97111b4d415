# Producers that waited for room were cut

Found by: an independent test of the kernel, on real nodes.

**How it showed.** Of 170 objects that each waited for room and then sent 8 MB, 35 got `ConnectionCut`.

**Cause.** All who waited were given the same room.

**Fix.** A vat gives room to one promise, runs its step, and looks again. That goes through its notices, which take turns with its mail. Through the inbox, a busy vat would have served one producer for each pass over its whole backlog. The first version remembered its offers in memory, and `RandomRunsTest` showed that a kernel then depended on its cache. Now the notice is all the state.

**Test.** `RoomTest.manyProducers*`, `producersThatWaitAreGivenRoomAfterAPowerCutAndAMove`.
