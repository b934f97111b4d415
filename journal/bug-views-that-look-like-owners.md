# Some views were saved as copies, and two harmless values were refused

Found by: an independent tester (a model), on real nodes, by running the same programs on the second release. The refusals were in no release.

| How it showed | Cause | Fix |
|---|---|---|
| `queue.reversed()`, of an `ArrayDeque` in another field, was saved and stopped following it. | [The search](bug-search-for-views.md) took only nested classes for views. | It is tried too, and fails the turn. |
| On the class path, a subclass of `ArrayList` with a helper `add(first, last)` failed the turn. | [The check on subclasses](bug-values-that-changed.md) compared only methods' names. | A method counts only if it overrides the JDK's. |

**Cost.** A turn that saves a reversed deque tries the object's other collections, as one that saves a sublist does.

**Still open.**

- A range of a `TreeSet`, a reversed `LinkedList` and `Arrays.asList(array)` are saved as copies, and stop following the field behind them. Each has a class that is taken to own its items.
  Telling them apart also changes what counts as shared between fields, and an array has no size to change for a trial. Make the view in the method that uses it.
- A new object that has a sublist of its maker's list is refused if it shares another collection with its maker, and the maker saves a sublist or a key set in that turn.
  The maker's trial breaks the sublist, which can then no longer show what is behind it. Give the new object a copy.

**Tests.** `ViewsTest.soIsAReversedDeque` and `SavedValuesTest.aSubclassMayOverloadWhatItMayNotOverride`. The other `ViewsTest.soIs*` and `evenIfItsMaker*` are expected to fail.
