# Stable texts and hashes used up a turn's memory

Found by: running an earlier bug's case again. No release had it.

**How it showed.** A program's initializer made 70,000 codes with `String.format`. Release 0.4.0 ran it, but now it was refused for allocating over 64 MiB.

**Cause.** [Hiding identity hashes](hashes-changed-at-a-restart.md) made a matcher and a stream for each format, and a map of components for each record's hash or text. `Set.of` built its set twice. A turn is charged for all that garbage.

**Fix.** They look at values in place, and copy only what needs a stand-in.

**Cost.** A record's hash still boxes its numbers, and its text takes a builder. About this many calls fit in 64 MiB, found in steps of 30% on one JVM:

| Call | 0.4.0 | Before | After |
|---|---|---|---|
| `String.format` of a number | 145,000 | 86,000 | 145,000 |
| `hashCode` of a record of two parts | over 2,500,000 | 245,000 | 1,500,000 |
| Its `toString` | 910,000 | 110,000 | 320,000 |
| `Set.of(1, 2)` | 190,000 | 110,000 | 245,000 |

**Test.** `IdentityHashesTest.aValueWithNoIdentityTakesLittleOfTheTurnsMemory`.
