# The conditions of a raise

**Problem.** Earlier releases left four things that no code can mend, since only a person knows what was meant.

| Left by | What | Answered by |
|---|---|---|
| 0.4.0 and earlier | A new field that is zero in old objects | A migration that sets it, or `empty:PROGRAM` |
| 0.5.0 and earlier | Values of removed components, which version 6 stops keeping | `removed:PROGRAM` |
| 0.5.0 and earlier | A name whose meaning a migration changed | `names:PROGRAM`, once web callers read a new name |
| The first two releases | A `whenCut` wait with no reference | The program cancels it, or `cut:VAT`, which runs it |

A note from `node --check` ended none of them, since nothing made anyone read it.

**Decision.** The raise to version 6 waits until each is answered. Each is a `Concern` with a text and a vouch. `ProgramsCheck` finds a program's, from a host's rows, in a folder for `node --check` or in a running kernel for `cluster-version`.

| Where are they found? | Verdict |
|---|---|
| A node refuses to start | One that was down could not catch up, and an old backup could not be restored. |
| Each kernel's leader, when the raise is asked for | Loading ten jars of each program and reading every saved step would need paging, a thread and a place to keep progress. |
| **The command, by the queries that `why` and `export` use** | Chosen. It also works against nodes of 0.5.0, before any is upgraded. That matters, since `node --check` cannot read the folder of a running node. |

A node refuses a raise that has no list of vouches, which is how the command of 0.5.0 asks. The list is in the audit log. A kernel that does not answer holds the raise, and an abandoned one has nothing to ask. `init` looks too, and finds nothing in a new cluster. A restore is never raised by `init`.

A change between the look and the raise loses nothing more than it would after the raise. A rollback is refused or parks, and an upgrade meets the same rules on both sides.

**What cannot be seen** gets a vouch. A trusted jar is never loaded, since that runs its code. A dropped version's added fields are known from the history, but its tables are not, so each table that a constructor fills is named.
The history also does not say which release accepted an upgrade, so a field that was vouched for under 0.5.0 is named again.

## Changed tests

| Test | Change, and why it is as strict |
|---|---|
| `FirstValuesTest.whatAnEarlierReleaseLet*IsNotTakenForZero` (since renamed or removed) | No reader can tell that zero from a real one. `RaiseConditionsTest` checks that the raise waits for it. |
| `CutWaitsTest.oneThatTheSecondRelease*` (since renamed or removed) | The wait cannot follow a reference that it lacks. The new case checks that an operator finds it and runs it once, and cannot run a sound one. |

## Second reading

An independent reading, by a model. Both changed tests went with their behaviour, and `OldCutWaitsTest` now takes a wait through the whole check. It found these ways past the conditions, which are closed:

- A vat that moved to a kernel which had already been read hid its old wait. The scan now repeats, as those of `why` do.
- During an unfinished `abandon`, no kernel lists the programs whose names hash to a lost one. The raise waits for its end.
- Plain `cluster-version` succeeded though a kernel was silent, or lacked a program's history. It now fails.

A restored backup of 0.5.0 stayed at version 5 on real processes, and its raise asked for each vouch. A node that has seen a raise asks for it again if the map loses it, with no new look, since the operator has already answered.
`node --check` still succeeds on a running node, with a warning. The manual's loop runs it there, and the node's database cannot be opened twice.
