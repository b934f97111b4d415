# `once` refused the very same request after a garbage collection

**How it showed.** One process sent the same line twice, passing the same listener. If the JVM had collected in between, the second got `KeyReused` and `NOT_RUN`.

Found by: an independent tester (a model), on real nodes.

**Cause.** The fingerprint named the client's own object by its alias, which is dropped once neither the cluster nor a handle refers to it.

**Fix.** An object that has been in a keyed request keeps one number for as long as it lives. Its identity hash would have done, but would make the simulator's packets differ from run to run.

**Cost.** A weak reference for each such object.

**Test.** `OnceTest.anOwnObjectIsTheSameAfter*`.
