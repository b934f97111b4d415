# A pause gave one promise of a stream two outcomes

Found by: an independent check of clients' requests against the promises, on real nodes.

**How it showed.** One reader got a stream directly, and another through a broker whose node was paused while 400 links of 100 kB were published. The first got them all. For the second, a promise that had succeeded failed with `TooLarge`.

**Cause.** The promise's place had taken in all the later links, and answered the late watch with them in one frame.

**Fix.** A place [leaves the rest of a stream at its homes](../design/streams.md), and likewise a list of promises that have settled to too much. That page says what is still open.

**Test.** `StreamsTest.aWatchThatComesLateGetsTheSameOutcomes`.
