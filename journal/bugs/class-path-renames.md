# A field or a table that was renamed on the class path started afresh

**How it showed.** A class-path program is changed by a restart, and nothing compares it with what it saved. A renamed balance was 0, or its initializer's value, and a renamed table was empty.

Found by: a model that read the code.

**Cause.** The reader kept the old field or rows as unknown, and took the new name for an addition.

**Fix.** With unchecked code, an object is parked if it lacks a field or a table, and has a field or rows that its class does not know. `@SavedAs` lets it go on: with the old name for a rename, and with
the field's own for an addition, which is what `--allow-removals` says for a deployed program. A migration that takes the old field does too.

A table's name was only in its rows' keys, so an empty table looked like a new one. Scanning at each miss would have slowed every such turn, and would have parked an object long after a removal, on the day that one
of its queues ran empty. So a class-path object now lists its tables beside its fields, and is scanned only when its class has one that it does not list.

**Cost.** That list in each class-path object, which its next turn saves. A program that removed one thing and added another must mark that. An object that an earlier release saved
lists no tables, so if it has unknown rows, each of its empty tables counts as new.

**Still open.** Each of these has two histories that leave the same object and the same class, and a test that is expected to fail.

| What is seen | One history | The other |
|---|---|---|
| An object of a release has an unknown field, and an empty table | The table has taken the field's place, so it must be parked | The field was removed long ago, so it [must answer](stricter-checks-hit-old-programs.md). Its value is kept in both. |
| An object lacks a field | This version added it, so its initializer must run | An earlier one added it with another value, which its twins have |

The second would need a record of each class-path version, written without any turn of the class, and nodes that restart one by one run several at once.
A record that a twin's turn wrote would not do: the twin can be in another kernel, and the two versions can differ on purpose, with no `--allow-removals` to say so.

**Tests.** `VersionsTest.aTableThatTookAFieldsPlace*` (since renamed or removed) and `SleepingObjectsTest.onTheClassPathASleeper*` (since renamed or removed) are expected to fail. The fix has `VersionsTest.onTheClassPathWhatIsNewMustNotBeWhatIsGone` (since renamed or removed) and its neighbours.
