# One override split a kernel in two

**How it showed.** A kernel was down to two voters, and the link between them was cut. `status` said of each that an override would lose nothing. The operator's node reached both, so one command let each go on alone.
Both skipped to the same term and led it, so their different entries matched by term and index.

**Cause.** An override went to every holder, and each took it as word that the other was gone.

**The fix.**

- The operator's node first asks the holders for their state. It refuses if a replica waits for one that answers, and that has a leader or waits for it in turn.
- Each member skips to a term of its own. An operator can still override both sides of a full partition, one at a time. One side's commits are then lost, but the histories are not mixed, and its files are kept.

Overriding only one side would be safe too, but it would guess which disk is current while both can still be asked.

**Cost.** An override takes up to two seconds longer while a holder is silent. A cut in the last seconds before the command needs [one more rule](a-recent-cut-split-a-kernel.md).

**Tests.** `OverrideTest` and `SurvivorsTest`.

Found by: a model that tried to break earlier fixes.
