# An export and a story hid a call that had a deadline

Found by: two independent tests of 0.6.0, on real nodes.

**How it showed.** A vat paid 70 to a service inside `Deadline.at`, and the cut came while the call was on its way. The export listed
`service.deadline` with the call in Base64, so the total was 930 of 1,000. Under a light load, one cut of eight hid some. A story showed
the same wrapper, and three lines for each service call that the program never wrote.

**Cause.** The export unwrapped a call only if its target was a known object of a service. The promise of a lane is none, nor is a lane's
receipt, and a chain's later messages have no target yet. Stories unwrapped nothing.

**Fix.** `LaneMessages` knows the wrappers by their names, which no Java method can have, and both readers use it. A call on a receipt is
known by its name and its packed argument. All of this happens in the reader, so old backups and old stories are mended too.

**What failed.** The first rule for receipts took any `offer` or `accept` that had a record with `bytes` and `references`, on any target. An
independent test hid a program's own `offer(70, invoice)` by it, and its `accept` failed the export. The rule now holds only on a promise, for
the queue's own number of arguments, and if those bytes are a message. `ExportTest.aProgramsOwnCall*` shows it.

**Not chosen.** Following which promises are receipts would need the calls that made them, and those have often been answered.

**Left.** A call of over 16 KiB with a deadline is still shown under the wrapper's name in a story, since only its start is kept. An export
can list a lane's `receipt` and `flush`, which carry no call, while they wait on a promise.

**Tests.** `ExportTest.moneyAddsUpOnItsWay*` and `TrueStoriesTest.aCallWithADeadline*`.
