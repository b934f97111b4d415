# Another program's item stopped a topic

**Found by** an independent test of 0.6.0, on real processes.

**How it showed.** A program that reaches nothing emitted one string into `payments`. The hub's Java subscriber got no later entry in 40 s, and after 51 more entries the hub's own calls failed with `OverQuota`.

**Cause.** The client decoded every item before it called the handler, so one item failed its whole batch, for ever. An event did not say which program had emitted it either.

**Fix.** An item that cannot be read spoils only its own event: `unreadable()` says why, and `item()` throws. From cluster version 7 a batch names the program of each entry's vat.
No row changed, since a vat keeps its own row for as long as it has entries.

| Option | Why not |
|---|---|
| Give a topic to one program | Programs share topics on purpose, and a program's own upgrade can emit such an item too. |
| Leave unreadable items out | A reader with a wrong class would lose everything, in silence. |
| Decode when the handler asks | `Event` would hold a function, and no longer be a value that can be compared or sent. |
| Acknowledge a batch only if the handler has asked for each unreadable item | It would stop the reader that passes over other programs' events without looking at them. |

Seed 112 of `EventRunsTest` then failed. That run caps a client's unread results at 4,000 bytes, and it had cut a reader, which nothing restarted. The first guess was the name that each entry then had,
but the seed still failed with a name only where the program changes. The runs now restart a reader that such a cap has cut, as they do a service's worker. What it must get is unchanged.

A reader of 0.6.0 refuses an argument with an unknown component. So the service takes the programs out for any Java worker that has not said that it only reads.

**The manual's first filter lost entries.** An independent test started a reader with it after the raise, and got 1 of 101 entries. The other 100 had waited in a batch that was made at version 6, and so named no program.
The filter now keeps an event that names none. The service could instead give such a batch back, but the filter would still drop everything before the raise. Test: `EventSamplesTest.aReaderKeepsAnEventThatNamesNoProgram`.

**Changed test.** The wrong reader of `TopicsTest.aBatchThatASubscriberCannotReadComesAgain` now asks for its items. One that asks for none acknowledges its batch.

**Test.** `StuckSubscribersTest.aReaderPassesOver*` and `aReaderOfTheLastRelease*`
