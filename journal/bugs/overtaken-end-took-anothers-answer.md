# An overtaken `end` took the answer of the `end` that cancelled a paused creation

**Showed.** An `end` was overtaken by a creation that waited in a pause, and stayed in the name's queue. A later `end` cancelled that vat.
The first then succeeded, and the second failed with `NoSuchVat`, in 2 of 2 runs on real nodes. No release has this.

**Cause.** The first `end` in the queue is told of a cancellation, and the vat's stamp had gone with its name.

**First fix.** The stamp stayed under the name until an `end` had been told, so the usual comparison refused the first. That saved a field, and had a bug of its own, which a second independent test found on real nodes.
A later creation that was ahead of the `end` in the queue replaced the stamp. So the only `end` cancelled the first vat and then failed with `EndOvertaken`, and repeating it would have ended the second.

**Fix.** `QueuedEnd` keeps the cancelled vat's stamp. An `end` that does not follow that stamp is refused. One that follows it, and not the present vat's, succeeds and spares that vat. A name's own stamp now goes with its vat.

**Tests.** `NamesAndOrderTest.anOvertakenEndDoesNotTakeTheAnswerOfTheEndThatCancelsAPausedCreation` and `anEndThatCancelsAPausedCreationSucceedsAndSparesTheNextOne`.

Found by: an independent test.
