# A stage that had completed could not be passed inside `together`

**How it showed.** `together(() -> desk.echo(client.promise(completed)))` failed with `Released`, and nothing ran.

**Cause.** The resolution joined the block, and the resolver's release went out at once, ahead of it.

**Fix.** The release waits for the block's end. If the block throws, the resolution is sent by itself.

**Cost.** None.

**Test.** `ObjectsTest.aStageCanCompleteInsideABlockOfCalls`.

Found by: an independent review of cedfcb98, by models.
