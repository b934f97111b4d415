# A true retry was refused in some JVMs

**How it showed.** A keyed block passed a `Map.of` in one call and an equal `LinkedHashMap` in another. Of twelve processes with that code, four got `KeyReused`. Also, the order of a `reversed()` set or a `CopyOnWriteArraySet` did not count, and another order in a decided promise was `NOT_RUN`.

**Cause.** [Orders](key-ignored-an-order.md) were looked up by a value's bytes, so the `Map.of` had one whenever its bytes happened to match. Those two sets' spliterators claim no order.

**Fix.** Orders belong to the very array that was written, and a packed value's are copied into the outer one's. Every sequenced set or map has an order, and so has a `CopyOnWriteArraySet`, also inside the JDK's wrappers. A request with an order in a decided promise is never said not to have run.

**What is left.** If one of two requests has no order at all, none is compared. That keeps the result for a true retry whose program has changed a `HashMap` to a `LinkedHashMap`, but also gives it to a request that means another order.

**Tests.** `OnceAcrossProcessesTest.theOrder*`.

Found by: an independent test of that fix, by a model.
