# Keys that were made of identities all had one hash

Found by: an independent test of ordinary programs, on real nodes. No release had it.

**How it showed.** A step netted 200 banks in a map of pairs, whose `hashCode` was `Objects.hash(from, to)` of two plain objects. It ran out of time and was parked. Release 0.4.0 ran it.

**Cause.** [Stable hashes](hashes-changed-at-a-restart.md) give a plain object the hash 1, and did so also when the JDK's table asked the pair.

**Still open.** A fix gave tables a hash of identities, and the program a stable one, if the method kept nothing and its class equalled no other. An independent test then found maps that lost their keys: another method had kept the hash, or `super.equals` made two classes equal.
It was undone, since a slow turn is the lesser harm.

**Tests.** `IdentityHashesTest.aTableFindsAKey*`. `keysThatAreMadeOf*` and `keysThatKeepTheirIdentitiesHashesDoNotCollideInATable` are expected to fail.
