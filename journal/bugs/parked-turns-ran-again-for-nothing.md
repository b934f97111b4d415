# Moves and upgrades ran parked turns again for nothing

**Showed.** Retiring a kernel whose 3,000 vats each had a parked step ran those steps 113,194 to 148,148 times, and a sound vat's call took up to 9.7 s.
The upgrade that mended a runaway step in 40 vats first ran it 39 or 40 times more on the old code. That took 22 s, in place of 1 s.

**Cause.** Each vat that arrived with a stall retried all the parked turns of its program. So did each installation, though the first ones of a change only
bring the jar.

**Fix.** An arriving vat retries its own parked turns. Only one with over 64 stalls, which is too many for a step, still retries the program's.
An installation retries parked turns only when the kernel switches. A paged walk over one vat's stalls was rejected, since it needs a new kind of mail.

**Left.** The switch of a trial also retries, once, the parked turns of vats that the trial does not cover.

**Test.** `ParkedRetriesTest`.

Found by: an independent test.
