# Matching a long text broke one of the JDK's classes

Found by: a model that looked for ordinary input which reaches [a known weakness](../design/errors-in-turns.md).

**How it showed.** A program matched `(\p{L}|1x)*` against a few thousand letters, and then one character from another plane of Unicode. At one length `CharacterData0E` could not be initialized, which ends a node.

**Cause.** The matcher recurses for each repetition, and first needed that plane's tables with the stack nearly full.

**Fix.** Loading a program runs a `Rehearsal`: it matches a character of every plane, and prints the usual kinds of value. A class that this does not reach can still break.

**Test.** `RehearsalTest` has a new JVM log its initializers. Before the fix, its matching and printing ran 33.
