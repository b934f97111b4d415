# An `end` that waited in a cut ended a vat that was created ten seconds later

**Showed.** A bank in a region that was cut off sent `end` for a free name. Ten seconds later that account was created through another region, and a deposit was confirmed.
After the cut the account was gone, in 2 of 2 runs on real nodes. 0.6.0 does the same.

**Cause.** An `end` raised the [clock](../design/ends-and-creations.md) to the time, and a creation did not. So an `end` beat every creation whose kernel had not heard of it.

| Option | Against it |
|---|---|
| A creation raises the clock to the time | A kernel whose time is a little behind has its ends of confirmed vats refused, and each creation changes the clock. |
| To the last whole second | The same refusal, just after each second. |
| Only the creation's stamp gets the time | An `end` that follows it through the cluster could be refused. |
| **To a whole second that is two to three seconds ago** | Chosen. Clocks that agree are within one second of the cluster's, and so within two of each other. |

Only the last was built. Every vat that is created at version 7 now has a stamp's row at its shard, and creations change the clock about once a second.

**Left.** An `end` can still end an unrelated vat that is ordered less than three seconds after it.

The same test saw 2 of 150 ends of confirmed vats refused, with one clock 800 ms behind, and none of 300 in a repeat. This fix neither adds to that nor cures it.
The creation had the stamp of another name's `end`, from a kernel whose time was ahead. It must have that stamp in case it follows that `end`, and one number does not say whose it is.
A cure needs a number for each kernel that has lately sent an `end`, in packets and in stamps.

**Tests.** `NamesAndOrderTest.anEndThatWaitsInACut*` and `EndClockTest`. Each has one case that is expected to fail.
The simulator's nodes corrected a wrong clock before it could matter, so only the second has kernels whose times differ.

Found by: an independent test.
