# A lane that a vat passed to its own object lost its order

**Found by** an independent test of the clients, on real nodes with no fault.

**How it showed.** For each payment a vat gave the result of `service` to one of its objects, which called it once. The calls ran as 399, 400, 365, 366, in 5 runs of 5. While the service was paused, call 301 ran in place 23.

**Cause.** A label ends with its entry, and a message is no holder. So the object got a promise with no label, its call sent no flush, and the next `service` asked for a second promise. The random runs then showed the same for a settled lane.

**Fix.** A turn that passes a lane saves a step that holds it until the copy has arrived. [The design](../design/lanes-that-nobody-holds.md) has the options, and what is left for a lane in a result.

**Test.** `UnsettledLanesTest.aCallOnALaneThatAVatHasPassed*` and `LaneAskingRunsTest`.
