# Which collections are saved

**The problem.** Only a collection's items are saved. A library's map with keys of any case, or its view of another field, came back as a plain copy with no error. Looking for rules cannot be complete: any class can have one.

**Chosen.** A list of classes: the JDK's plain collections and their subclasses that override nothing, its immutable ones, Guava's immutable ones, and what Kotlin's `emptyList` and `buildList` give. The list applies to what is
behind any views and wrappers. A first trial refused only libraries' classes, and only on the outside. That missed `Collections.unmodifiableMap(libraryMap)`, and the JDK's own bounded deque.

**Why the JDK's private fields are still read.** The list was meant to end [that](../bugs/check-for-views-emptied-a-constant.md), and cannot.

| Case | Why its class says too little |
|---|---|
| `Collections.unmodifiableList(copy)`, `list.subList(1, n)`, `map.keySet()` in a step's arguments | They are ordinary code, and have the same classes as a live view of another field. Refusing the classes would refuse the harmless form of all 25 kinds in `JdkViewsTest`, and park steps of programs that work. |
| A `LinkedHashMap` in the order of access | It has the class that every saved map is read as. |

A JDK that denies the access used to get a warning, and unchecked saves. It now gets an error that names the option to add.

**Cost.** A program must copy a library's collection, even one with no rules.
