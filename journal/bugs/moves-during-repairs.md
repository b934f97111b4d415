# Vats moved while `abandon` repaired

**How it showed.** Calls between survivors waited for ever behind a splice, in a few of 10,000 long runs. At 15 or more moves a second the command mostly stopped,
with the false reason that a kernel "has not abandoned the same kernels".

**Cause.** A kernel let vats move again after its first repairs, though more surveys follow. A repair names a kernel, so one for a vat that had left meanwhile did nothing.
And a survey cannot read a vat that is in two kernels.

**Fix.** No move starts until the map records the last repair. Each leader learns that from the map as it opens, and bars moves until then.
A later `abandon --renew` has no such mark, so its requests have arriving vats wait, for 30 seconds at most or until it ends. A survey that meets a move is taken again, for about two minutes, and then gives the true reason.
A survey that renews is followed by another, which finds any renewal that missed its vat.

**Cost.** Moves fail with `MoveFailed` for the whole of the command. `--renew` takes one more survey. A batch of repairs has one more flag.

**Test.** `MovesDuringRepairsTest`.

Found by: an independent review of cedfcb98, by models.
