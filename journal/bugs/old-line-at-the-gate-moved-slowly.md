# A line that had waited at the gate for two seconds then moved many times slower

Found by: an independent tester (a model), on real nodes.

**How it showed.** A POST whose result was a list of 16,000 promises took 5 s or, at random, up to 40 s, and other POSTs to its node waited as long. No release had this.

**Cause.** Frames that a kernel had sent to itself waited behind each other. Once the oldest had waited for two seconds, the gate [listed the stuck ones](one-stuck-frame-stops-retirement.md).
Each frame that passed made that list void, and the next look at the lingering entries read 256 rows to begin another. A line that is let go when a cut heals did the same.

**Fix.** While frames are being let through, a kernel lists its own only once the oldest has stayed the same for 100 ms. A shorter list only keeps entries for longer. Other links' lists are made once for each packet, as before.

**Cost.** None.

**Test.** `StuckFramesTest.aLineThatMovesAgain*`. Its 3,000 calls read 700,000 rows before.
