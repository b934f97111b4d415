# A set took one item twice, and could never be read again

**How it showed.** Two turns each added a key with a null `Optional`, or added `this` to a `Set<Remote>`. Both additions returned true, and every later turn was parked.

Found by: an independent test of programs (by a model), on real nodes.

**Cause.** An item came back unequal to what was added. For `this`, `Durable.equals` knew only proxies. A reference under a sealed interface was also saved, though no proxy can be made for it.

**Fix.** An item or a key is written and read on trial, and the turn fails if it comes back unequal. Only those made of parts that are known to come back equal skip the trial. Comparing written bytes would have kept the set readable, but `contains` would still have been wrong. A reference is saved only if its proxy can be made. An object is equal to any reference that names it.

A set that is already damaged parks its object, and is named. An upgrade that declares it as a `List` reads it.

**Cost.** The first such addition fails. Keys that hold sets, maps, arrays or settled promises are written twice and read once more at each save.

**Test.** `SameAgainTest`.
