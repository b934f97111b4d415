# `once` refused a retry that had an equal map of another class

**Found by** an independent test of the change that [added shapes](../design/comparing-requests.md), on real nodes. No release did this.

**How it showed.** One process passed a `HashMap`, and the next an equal `TreeMap`. It got `KeyReused`. So did a `TreeSet`, an `EnumSet` and an `EnumMap`.

**Cause.** A shape had every tag, including those that only say which class to read a collection into.

**Fix.** All sets have one shape, and so have all maps that are written alike.

**Test.** `OnceAcrossProcessesTest.theClassOfASetOrAMapDoesNotCount`.
