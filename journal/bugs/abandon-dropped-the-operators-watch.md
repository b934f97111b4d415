# After `abandon`, a saved call vanished and nobody was told

Found by: an independent check of clients' requests against the promises, on real nodes.

**How it showed.** A vat called a payee whose kernel was down, and passed the result to a step, which returned it. Nobody kept the step's result. After `abandon`, 110 of 111 such calls had neither run nor been listed by `failures`.

**Cause.** A promise that is returned to nobody is watched for the operator. That watch was still in the survivor's outbox, and `LostFrames.discardSome` dropped it in silence. It has no row, so no survey missed it.
The same code did not look inside the frames that carry a call to a vat that has moved, or is moving. So an ignored call vanished there too.

**Fix.** `LostFrames.isLeftToOperator` knows all of these, and each is listed as `Abandoned`. It goes by the watcher, wherever that was made or has been forwarded.

**Test.** `UnheardFailuresTest.aDiscardedCallIsListedIfOnlyTheOperatorWatchesIt` and `anIgnoredCallIsListedWhereItWasBeingRelayed`.
