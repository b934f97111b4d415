# A waiting call kept only 16 links of a small stream

Found by: an independent test of the fixes for streams, on real nodes.

**How it showed.** A call waited with a stream of 40 empty links, of two promises each. All their answers reached it, and then their home was abandoned. Its reader got about 16, and then `Abandoned`.

**Cause.** The promises in an answer shared what was left of its room equally, so the room halved at each link.

**Fix.** All of a message's tickets share [one room](../design/streams.md). When its vat moves, new answers follow the frames that bring the old ones, so that they cannot take the same room twice.

**Cost.** One more small row for each waiting message with unresolved promises, from cluster version 5.

**Test.** `StreamsTest.aWaitingCallKeepsAllOfASmallStream`. Every recount checks the rooms.
