# The hash of a record with an enum in it changed at a restart

Found by: an independent test of programs and upgrades, on real nodes.

**How it showed.** A router chose a partition by `new Key(owner, currency).hashCode()`. After a restart it chose another, and deposits of 500 and 1 left a balance of 1.

**Cause.** Enums, currencies, classes, arrays and plain objects are hashed by identity. That was hidden only in the order of collections.

**Fix.** Each request for a hash in a program or a library is rewritten. It is answered by the JDK's own formulas, with names in place of identities, so a hash that was stable keeps its value.
What has only an identity gets a constant. So does its text, wherever the JDK is asked to print it.

| Option | Why not |
|---|---|
| The JVM's flag for constant identity hashes | Every identity table of the node would become a list. |
| Setting the hash that `Enum` caches | `Currency` has none, and the JDK's own constants are in tables before a node starts. |
| Rewriting records' `hashCode` | The JDK's tables would then use it, and all records that differ only by an array would collide. |
| Refusing `hashCode` | It is the ordinary way to choose a partition. |

**Cost.** A library's own table of objects that have only an identity is as slow as a list. Data that was placed by an identity hash is not found by the new one, as after any restart before.

**A library's collections.** Guava's list must give the JDK's tables the same hash as an equal `ArrayList`, which uses identities. So in a package with such a collection, a `hashCode` uses stable hashes only while a program is asking that very object.

**Tests.** `IdentityHashesTest`.
