# A step that cannot read a result

**The problem.** A promise's value does not say who wrote it. One that a step cannot read may be a caller's mistake, or what another version meant. Failing the step loses the rest of work that has taken effect, and
parking it let any caller stop the object. Four fixes in a row guessed between the two ([1](bug-wrong-type-parks-an-object.md), [2](bug-results-lost-across-versions.md), [3](bug-step-that-waited-again.md),
[4](bug-another-programs-new-constant.md)), and tests still showed [wrong guesses](bug-results-that-stay-misjudged.md) both ways.

| Option | Verdict |
|---|---|
| Put the writer's version in each value | A client can pass on another vat's result, and another program's versions mean nothing to the reader. |
| Always fail the step | An ordinary upgrade loses deposits. |
| Always park the object | Any caller stops it. |
| **Always park the step alone** | Chosen. Nothing is guessed, and nothing lost. Steps no longer record a version, which saves four bytes each. |

**How.** The step stays among its vat's continuations, with an empty stall under its own id, so moves and the end of a vat find it as they find any other. A retry only makes it ready again.

**What was dropped.** A first trial queued the step in its own stall, with the promises that it awaited. Calls that come through such a promise wait for a stalled step. So a caller could still have stopped the object, by resolving its
mistyped promise to that object and calling through it. `WrongPromiseTest.aCallThroughTheWrongPromise*` pins that. The trial also told the two kinds of parking apart by the failure's type, which a program chooses.

The random runs found one mistake in the chosen design at once: a step that was first parked with its object, and then alone, kept its object's name, so a retry woke the wrong stall.

**Constructors.** A new constructor could round a result on its way. A record that a class wrote has been through its constructor, and the sender checks that a second run changes nothing. So any change by the reader's is
another version's, and is refused, in arguments too. JSON has been through none, and may still be tidied. The reader compares as the sender did, for which a deep copy is no change.

**Costs.** A caller with a mistyped promise waits until an operator fails the step. Later turns pass the step, also after a rollback, where they used to wait. Reading a record in a message now compares its components, as reading a saved one does.

**Tests.** `ResultsAcrossVersionsTest` and `WrongPromiseTest`. In random runs with bugs, a tenth of the steps meet such a value, and the oracle demands that each still runs exactly once.
