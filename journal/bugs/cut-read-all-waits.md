# A cut read all of its vat's waits in one step

Found by: a model that read the code, and then ran it on real nodes.

**How it showed.** Two million `whenCut` waits ended two nodes with heaps of 256 MiB, and the turn whose send was refused was then parked.

**Cause.** A wait is kept with its reference's connection, which changes when a promise settles or an object moves. So each cut looked at every wait of the vat, within the refused send.

**Fix.** A cut saves a cursor, and the vat's next steps look at 64 waits each. The cursor goes along if the vat moves. Pages had been rejected for two dangers, and each has its answer:

- A wait could run for a connection that its reference had left. So the connection tells nobody until the sweep is through, and the vat takes no turn and reads no mail meanwhile.
- A wait could miss a short cut. So the connection stays cut until then.

On three real nodes with heaps of 256 MiB, two million waits then all ran, and no node ended. Their vat answered its next call after 44 s, in one run on a busy machine.

**Not chosen.** Looking at the first page at once would spare small vats a few steps, but only large vats would then use the cursor, and random runs have none.

**Cost.** One new space, which is empty except during a sweep. Other steps only test that it is empty. Waits are now judged after the turn, and not at its send. So if a turn sends on a broken reference whose connection is no longer cut, and then renews it, its waits stay for the next cut.

**Tests.** `LongStepsTest.aCutReadsFewOfItsVatsWaitsAtOnce` and `CutWaitsTest.ofManyWaits*`.
