# The search for views failed turns that had none, and missed some

Found by: an independent tester (a model), on real nodes, by running the same programs on the second release. The first four rows were in no release.

| How it showed | Cause | Fix |
|---|---|---|
| A turn kept `List.copyOf(history)`, or a record that wraps its own copy, and put `history.subList(0, 2)` in a row or a new object. It failed with `ConcurrentModificationException`. | [The search](values-that-changed.md) empties a list for a moment, which breaks its sublists. Rows and new objects were written after it. | It runs when the turn has written everything. |
| A record whose constructor has `words = counts.keySet()` failed every turn of its object. | It has a view, though reading makes that again. | Before a refusal the fields are read back, and pass if as many views follow there. |
| An empty `tailSet` beside a wrapper failed with "key out of range". | The trial added a key to it. | Such a set is not tried. |
| On the class path, objects held a constant `ArrayList` and a record that wraps a copy of it. With four kernels on a node, their steps were parked with `ConcurrentModificationException`. | The constant had the wrapper's first item, so it was emptied while other threads read it. | Serializing a JDK wrapper shows what is inside, and only that is tried. |
| `unmodifiableList(history.subList(1, 3))` was saved, and stopped following. | A wrapper was tried only against what starts with its first item. | It is tried against whatever has that item. |
| A wrapped sorted map was in the order of insertion in a step, a call or a result. | Only fields and rows were marked as sorted. | All are. |

**Cost.** An object with a wrapper in its fields opens an `ObjectOutputStream` in each turn, which was not benchmarked. One with a record that makes a view of its own component is read and written once more.
A turn that saves a wrapper of a part of another field now fails.

The search itself could still empty a constant, and [has been replaced](check-for-views-emptied-a-constant.md), with the stream.

**Test.** `ViewsTest`.
