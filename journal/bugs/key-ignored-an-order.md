# A key answered a request whose map was in another order

**How it showed.** A vat paid claims in the order of a map. A second request under the same key, with a `LinkedHashMap` in another order, got the first one's result. A decimal also got the result of a double with the same digits.

**Cause.** Order was left out of the fingerprint on purpose, since `Map.of` has another in each JVM. The bytes are the same for both kinds of map.

**Fix.** The objects are not. While it writes a value, the client notes which sets and maps have an order of their own, by their spliterators, which see through wrappers. From version 5 [a further sum](../design/comparing-requests.md) counts those orders, and another tells decimals from doubles.
A difference is `UNKNOWN`, since a true retry may have filled its `LinkedHashMap` from a `Map.of`.

At first orders were compared only if both requests had one. A key now also has a sum of all orders as they were written, so a `LinkedHashMap` matches a `HashMap` only in the order that the vat saw.

**What cannot be fixed.** A keyed POST has only text. In one history a caller's hash table gives `{"ann":5,"bob":7}` and then, after a restart, `{"bob":7,"ann":5}`, and it must get its result. In another the caller meant the second order. The bytes are the same in both. JSON gives an object's keys no order, so the first reading stands.

**Tests.** `OnceAcrossProcessesTest.theOrderOf*`, `anOrderCounts*`, `aHashMapIs*` and `aDecimalDoesNot*`.

Found by: an independent test of the clients, by a model.
