# Keys that were made of identities all had one hash

Found by: an independent test of ordinary programs (by a model), on real nodes. No release had it.

**How it showed.** A step netted 200 banks in a map of pairs, whose `hashCode` was `Objects.hash(from, to)` of two plain objects. It ran out of time and was parked. Release 0.4.0 ran it.

**Cause.** [Stable hashes](hashes-changed-at-a-restart.md) give a plain object the hash 1, and did so also when the JDK's table asked the pair.

**Fix.** Such a method now works as a record's does. Tables get a hash of identities, and the program a stable one. `KeyHashes` allows that only if the method keeps nothing, and its class has no subclass and is equal to no other. Otherwise two equal keys could get different hashes.
Those other keys still collide, which is a known issue.

**Tests.** `IdentityHashesTest.keysThatAreMadeOf*`, `aTableFindsAKeyByAnEqual*`. `norDoTheyIfTheyKeep*` is expected to fail.
