# A sent record, a wrapped sorted map, inner views and a bounded map came back different

Found by: an independent tester (a model), on real nodes.

| How it showed | Cause | Fix |
|---|---|---|
| `record Price(long cents) { Price { cents += 30; } }` was sent as 130 and arrived as 160. | Only what is saved was checked against its constructor. | The sender runs the constructor again, and fails if anything then differs. A check by the reader would have refused another class's record that its own constructor normalizes. |
| `synchronizedMap(new TreeMap<>())` was in the order of insertion from the next turn on. | The writer saw no `SortedMap`. | A wrapper's spliterator says that it is sorted, and it is saved so. A sorted map is now plain data too, so that such a one can be saved again. |
| A view inside a record, or of a list inside a map, stopped following what was behind it. | Only a field's own value was tried, against other fields' own values. | All of an object's views are tried at once, against whatever could be behind them. |
| A `LinkedHashMap` with `removeEldestEntry` lost its bound. | Any subclass was saved as a plain map. | One that overrides `add`, `contains`, `get`, `put` or `removeEldestEntry` fails the turn. |

**Left as they are.** A null `Optional` is read as an empty one: programs leave such fields with no initializer, and rely on it. A library's own collection is read as a plain one, since no test tells an
`ImmutableList` from one with rules of its own. The manual now says both. [More rules were hidden by wrappers.](wrappers-hid-rules.md)

**Cost.** Each record that is sent is constructed once more, and its collections are copied to see whether that changed them. Turns that did any of the three refused things now fail.

**Test.** `SavedValuesTest`.
