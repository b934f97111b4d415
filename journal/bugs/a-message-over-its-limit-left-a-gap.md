# A message over 32 MiB was refused alone, and the calls behind it ran

Found by: a model that tried to break its own fix for streams.

**How it showed.** A vat kept a stream's head while it grew to 40 MiB, and passed it on. That call failed with `TooLarge`, but the rest of the turn took effect, with its next call on the same reference.

**Cause.** This limit was checked only as the call was packed. All the others are checked before a turn has any effect.

**Fix.** The turn, or the client's request, fails and changes nothing, as the manual says of every limit. The packed frame may be larger than the limit, so that references and fences cannot undo a call that has passed the check.

**Not chosen.** [Sending it all the same](../design/streams.md#not-chosen). Or breaking the reference, which the program would have to renew though its connection is sound.

**Cost.** A step that sends such a message is parked, as for any other limit.

**Tests.** `StreamsTest.aTurnThatPassesOnAStream*` and `LargeNumbersTest.aValueThatIsTooLarge*`.
