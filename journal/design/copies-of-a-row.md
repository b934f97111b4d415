# Copies of a row

**The problem.** `get` returns a copy, so a turn can change one copy of a row and put another. Release 0.5.0 guessed from the items which copy a new collection had been made from. Each guess had a counterexample, and the outcome could depend on whether a number was small enough for the JVM to share its box.
Both programs in each row below get `[5]` twice, change the first copy, and put a new collection.

| The change | What is put | One program | The other |
|---|---|---|---|
| Takes 5 | `[5, 6]` | Only read the head with `poll`. | Meant to release that hold. |
| Adds 30 | `[6]` | Computed it from the changed copy. | Computed it from the other, and has lost 30. |
| Adds 30 | `[30]` | Kept the newest of the changed copy. | Computed another 30 from the other, and has lost one. |

## Options

A first study ran 40,000 random turns against a plain map. Only the last design promises a map's results, so the other figures measure surprise as well as bugs.

| Option | Ran, with another result | Refused, though the map lost nothing | Verdict |
|---|---|---|---|
| Release 0.5.0 | 1,652 | 10,664 | Replaced. |
| Immutable rows | 11,529 | 9,427 | Rejected. It broke 79 tests and the ordinary get, change, put. Arrays, deques and whatever a constructor copies stay mutable. |
| One object for each row, as in a map | 0 | 0 | Rejected. An earlier `get` would silently stop being a snapshot. `put(k, buffer); buffer.clear(); update(k, add 9)` saved `[9]`, where 0.5.0 saves `[1, 2, 3, 9]`. |

**Chosen: a turn that holds two copies fails if it changes one and does not put that one.** All six programs above now fail, and the failure says to use `update`. `Twins` groups the collections that a map would have made one object, by their place in the row. It asks only which objects were put, and never compares two copies' items.

Taken literally, the rule refuses ordinary code, so four uses are excused, each by identity:

| Excused | The ordinary code |
|---|---|
| The argument of `update`'s function | Check a row with `get`, and then change it with `update`. |
| A collection that was inside one that is put, or whose view is put | Drain a queue, and remove it from the row's map. |
| The only copy that has not been given back by a `put` | A batch that gets, changes and puts one row many times. |
| A change after the row has been given new collections, if the row is read again or not put again | Take a batch, put an empty list, and sort the batch. |

The third has a price, since these two turns are the same by identity:

- X, a bug: `a = get; put(a); b = get; b.add(30); put(copyOf(a))`.
- Y, a batch that trims a list only when it is long: `a = get; put(a); b = get; b.add(30); put(copyOf(b))`.

Both run, as "a later put wins". Release 0.5.0 refused some turns like X, and some like Y. A second reader agreed to that choice, and that a later put winning is no bug.

**Not built:** a hook in records' constructors, to see which collection a copy was made from. It would let a turn that holds two copies put `new Account(cents, changed.holds())` though the constructor copies. It would miss a chain of two such constructors, every explicit copy, and classes on the class path.

## Counts

`RandomCopiesTest -Dseeds=20` runs 40,000 turns of each kind for each constructor, on a table and on a map. Each cell has the counts for a plain, a checking and a copying constructor.

| | 0.5.0 | Now |
|---|---|---|
| Batches of ordinary work that were refused | 171, 697, 595 | 0, 0, 0 |
| Arbitrary turns that kept every change that a map keeps | 16,068, 15,014, 16,061 | 17,150, 17,150, 18,107 |
| Refused | 23,284, 24,444, 23,454 | 22,011, 22,011, 21,069 |
| A change was put, and a later put overwrote it | 534, 514, 445 | 686, 686, 579 |
| The only current copy was changed, and another value was put | 38, 27, 31 | 140, 140, 203 |
| A copy was changed after its row had been replaced | 12, 1, 9 | 13, 13, 42 |
| **Any other loss** | 64, 0, 0 | 0, 0, 0 |

So a later put wins more often than it did, in turns such as X. The ordinary batches leave out one use that the rule refuses on purpose: a read that is never put, followed by get, change and a put of a new collection.

## Sharing, and views

A turn puts `new Deal(signers, signers)`, and a later one removes a name from `pending`. One program wants `all` to keep the name, as 0.5.0's manual promised. Another wants it to go, as it would in memory.

| Option | Verdict |
|---|---|
| Give each place a copy | What we had. The second program silently loses a change. It stays at cluster version 5, so that both releases agree. |
| Keep the sharing | [Tried before](../bugs/rows-and-messages-lost-sharing.md). The first program silently pays nobody, and a jar cannot show which kind it is. |
| Refuse sharing at `put` | Rejected. It refuses one `byte[]` in two places, or a payer who is also the payee, in programs that change nothing. |
| **Keep it, and fail a turn that gets the row and changes what is shared** | Chosen. That is the only case in which the two meanings differ. |

The pairs of offsets follow the value, after its list of dates, which may then be empty. A reader that knows nothing of them never looks there. A feed's entry is only handed out, so it has none.

A view beside its collection in a row is refused, as it is in fields. So is a range or a reversed view of a set or a map, which would come back without its bounds or its direction. A list's `subList` or `reversed` behaves just as its copy does, and is saved.

## Changed tests

| Test | Change |
|---|---|
| `UnsavedChangesTest`: `soDoesTaking*`, `soDoesAdding*`, `soMayOneFromARecordThatCopies` | They pass, under new names. |
| `orThatNothingIsLost` (7 of 8 cases), `aPartOfAChangedCopyMayBePut`, `soMayAPart*`, `evenIf*`, `aRecordThatIsComputed*`, one case of `aTurnThatLosesNoneRuns`, and three of `aCollectionThatTheRowNoLongerHas*` | They were excuses by content. The same turns must now fail, and the same work through `update` must run. |
| `aChangeToTheOnlyCopy*`, and the case of `aChangeThatWouldBeLost*` that is X with a copying constructor | They are in `aLaterPutWins`. This check is weaker. X with a shared collection must still fail. |
| `whateverAMapWouldKeep*` | `RandomCopiesTest` replaces it. It adds removals of items and explicit copies, reads the saved row, and leaves out no script. |
| `SameAgainTest`'s three expected failures, and three cases of `aViewThatIsOnlyReadIsSaved` | The views and ranges must now be refused. `SharedRowsTest` has the sharing. |
| `ViewsTest.anEmptyRange*`, and five kinds of `JdkViewsTest.aViewIsRefusedOnlyIf*` | Those ranges and reversed views must now be refused even if no field holds what they show. |
| `PlainRecordsTest.oneThatOnlyChecks*` (since renamed or removed) | Deleted with the mark that it tested, which only the excuses used. |

## Second reading

This is an independent reading, by a model. The random model has one list in its row, so about 60,000 different turns on a row with two lists were run on 0.5.0 and on this design, with nested updates among them. So were some forty written programs.

| Found | Fix |
|---|---|
| A payment to oneself that added to one copy's debits and the other's credits lost the debit. Each list was judged alone, and neither was both changed and outdated. Release 0.5.0 refused it. | A put fails if it has an outdated list and a changed list of one copy. |
| An `update` inside another of the same row lost the inner change. Release 0.5.0 refused it. | The outer argument is not excused once the row has been put. |
| From version 6, `field = deals.get(key)` carried a row's sharing into fields, where a later change silently reached both places. | That turn fails. Writing copies there instead would silently lose the other program's change. |
| `Collections.emptySortedMap()` and `emptySortedSet()` were refused as ranges. | They are saved. |
| 4,000 updates and then 20,000 puts of one row held a kernel for 13 s, outside the turn's limit. | Judging is charged to the turn, and lists with no twin are not judged. `RowCopiesTest` counts the looks at copies that are not charged. |
| A later reading, by another model, found that the fix for nested updates searched all of a row's copies, uncharged. 5,000 nested updates took 24.5 s, and 0.9 s in 0.5.0. | Only the outer function's own copy is looked at, which takes 0.7 s. It has no test, since the search called nothing that a test can count. |

The first two fixes cut the turns that 0.5.0 refused, and that now run and lack a change, from 11,117 to 1,066. They refuse no turn that 0.5.0 ran whole. The shortest of those that are left are X, a put of an outdated copy, and a change after the row was given new collections.
That last excuse is wider than in 0.5.0: a record that copies gives the row new collections at each put, so a later change to an earlier copy does not fail. The manual says so.

**Changed tests.** Each is as strict as before, or went with the excuse that it tested, apart from X. `RandomCopiesTest` allows a change to a replaced row's copy, which the old scripts counted as lost. That is the fourth excuse.

**Rows that left without a fix.** Agreed: a later put wins. A turn that puts something computed from its copy looks the same. Before the raise, a row's sharing is still lost, as the changelog says.
