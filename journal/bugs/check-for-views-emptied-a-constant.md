# The check for views could empty a static collection, and still missed some

Found by: an independent tester (a model), on real nodes, and the tests of each kind of view.

**How it showed.** On the class path, an object held a static `ArrayList` and a sublist of some other list. Other kernels saw the static list empty for a moment, or for good if two saved at once. No release did this.
The same check refused a new object's harmless sublist. It missed a range of a `TreeSet`, a reversed `LinkedList`, `Arrays.asList(array)`, and any view of a synchronized or concurrent collection, which were saved as copies.
The check for a map in the order of access also moved that map's first key.

**Cause.** No method says what is behind a view. So [the check](search-for-views.md) emptied each collection that might be, and looked whether the view changed.

| Option | Verdict |
|---|---|
| Change only what the turn surely owns | On the class path that is only what was read from saved state. A list that a constructor has just made looks like a constant, and that is where views are made. |
| Compare the items | A part of a sorted copy has the same items as a part of the list, and is ordinary code. |
| Serialize the view | It shows what is inside a wrapper, but sublists and key sets cannot be serialized. |
| Require `--add-opens` | Every user's tests would need it, or would pass what a node refuses. |
| **Read the view's private field** | Chosen. It is exact, and changes nothing. |

**Fix.** `Views` follows each of the JDK's views to what it shows. A turn fails if that can change and is in the same object's fields, unless a record's constructor makes the view again when it is read.
`JdkFields` gets the access through `sun.reflect.ReflectionFactory`, which the JDK exports for serialization libraries, and keeps only getters.

**Cost.** It depends on how the JDK lays out its collections, which `JdkViewsTest` pins for 25 kinds of view. A JDK that denies the access gets a warning that names the option to add, and its views are saved as copies until then.
Turns that saved one of the missed views now fail. A library's view is never found, though one inside a JDK wrapper was.

**Tests.** `ViewsTest`, `JdkViewsTest.aViewIsRefusedOnlyIf*` and `aMapInTheOrderOfAccess*`.
