# One slow call into cryptography hung every leader in turn

**Showed.** A step checked a signature with a caller's DSA key of 400 kB, or derived a key with two billion iterations. It never ended, and each new leader ran it again.
Colliding keys in a concurrent set, and a huge argument to a logger, did the same.

**Cause.** The watchdog stops a turn only where every frame above the program is known to share nothing, and none of these was listed.

**Fix.** `SafePlaces` lists the ciphers, digests, DSA and SLF4J's formatter, and a concurrent collection that the program calls itself. Providers' tables and RSA's
cache of blinding values stay unlisted: the JDK bounds an RSA key. One product of huge numbers cannot be interrupted, so a DSA key's numbers have the limit of any other.
What no list has is left to the last resort for turns that stop a node.

**Costs.** None.

**Test.** `LibrariesTest.oneSlowCallIntoCryptographyOrAConcurrentCollectionIsStopped`, `SafePlacesTest`.

Found by: an independent review of cedfcb98, by models.
