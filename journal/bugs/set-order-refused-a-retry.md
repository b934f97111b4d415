# `once` refused a true retry if a set's items had two references each

**How it showed.** Ten processes sent the same `Set.of(new Leg(ann, bob, 100), new Leg(bob, cy, 100))` under one key. The first got its result, and nine got `KeyReused` and `NOT_RUN`.

Found by: an independent tester (a model), on real nodes.

**Cause.** A fingerprint is a sum with a term for each reference. Items with equal data were told apart by their position, so that two could not trade references unnoticed. A set's order differs between JVMs.

**Fix.** Each such item is a group with a sum of its own, which the kernel hashes once its promises have settled. Dropping the position alone would have taken `{ab, cd}` for `{ad, cb}`.
An older key is [compared as it was made](older-key-answers-another-request.md).

**Cost.** The clients' protocol changes, and a key's row gains a byte. Two requests that differ only in how the client's own unpublished objects pair with other references in such a set count as the same.

**Tests.** `OnceTest.itemsThatDifferOnlyInTheirReferences*` and `aRetryWithTheSameUnresolvedPromises*`.
