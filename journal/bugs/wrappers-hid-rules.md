# A wrapper hid a collection's order, bound and sharing

Found by: a model that read the code.

| How it showed | Fix |
|---|---|
| `synchronizedMap(new EnumMap<>(...))`, or such an `EnumSet`, did not sort what was added after it had been saved. | It is saved as what it wraps. |
| A synchronized map in the order of access, or `newSetFromMap` of a bounded or an identity map, came back as a plain one. | It fails the turn, as it does with no wrapper. |
| Two fields that held one synchronized or concurrent collection came back with one each. | They go on sharing it. |
| A deque's subclass lost a bound that it kept in `addLast`, `offer` or `push`. | Those count as rules of its own too. |

**Cause.** The checks went by the outermost class. They now [look inside](check-for-views-emptied-a-constant.md) each wrapper that passes changes on.

**Cost.** The turns in the second and fourth rows now fail. A wrapped `EnumMap` that was saved earlier has already become a plain map, and stays one.

**Still open.** A library's collection with rules of its own, such as a bound or keys of any case, is read as a plain one. Refusing all of them would stop programs that hold an `ImmutableList` as a `List`, as the releases' manual advised.
Refusing those that define `put` or `add` would too, since an immutable one defines them to throw. Only calling them tells the two apart, which changes the collection, and no finite trial finds every rule.

**Tests.** `JdkViewsTest`. Libraries' collections were [refused later](../design/saved-collections.md).
