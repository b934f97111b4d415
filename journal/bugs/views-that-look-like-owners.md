# Some views were saved as copies, and two harmless values were refused

Found by: an independent tester (a model), on real nodes, by running the same programs on the second release. The refusals were in no release.

| How it showed | Cause | Fix |
|---|---|---|
| `queue.reversed()`, of an `ArrayDeque` in another field, was saved and stopped following it. | [The search](search-for-views.md) took only nested classes for views. | It is tried too, and fails the turn. |
| On the class path, a subclass of `ArrayList` with a helper `add(first, last)` failed the turn. | [The check on subclasses](values-that-changed.md) compared only methods' names. | A method counts only if it overrides the JDK's. |

Three more views were missed, and a new object's sublist was refused, until [the search was replaced](check-for-views-emptied-a-constant.md).

**Tests.** `ViewsTest.aReversedDequeIsRefused` and `SavedValuesTest.aSubclassMayOverloadWhatItMayNotOverride`.
