# A step that cannot read a result

**The problem.** A promise's value does not say who wrote it. One that a step cannot read may be a caller's mistake, or what another version meant. Failing the step loses the rest of work that has taken effect, and
parking it let any caller stop the object. Four fixes in a row guessed between the two ([1](../bugs/wrong-type-parks-an-object.md), [2](../bugs/results-lost-across-versions.md), [3](../bugs/step-that-waited-again.md),
[4](../bugs/another-programs-new-constant.md)), and tests still showed [wrong guesses](../bugs/results-that-stay-misjudged.md) both ways.

| Option | Verdict |
|---|---|
| Put the writer's version in each value | A client can pass on another vat's result, and another program's versions mean nothing to the reader. |
| Always fail the step | An ordinary upgrade loses deposits. |
| Always park the object | Any caller stops it. |
| **Always park the step alone** | Chosen. Nothing is guessed, and nothing lost. Steps no longer record a version, which saves four bytes each. |

**How.** The step stays among its vat's continuations, and has a stall to itself under its own id. So moves, the end of a vat and calls through its promises treat it as any stalled step. A retry only makes it ready again.

**Resolution first.** A call that comes through a promise must follow the step that awaited it. Later calls to the same object must follow that call, since a vat cannot tell which of them E-order puts behind it.
So a caller that passes the object itself for a number, and goes on calling through that promise, would stop the object.

| Option | Verdict |
|---|---|
| Let such calls pass the step | Built first, and undone: it broke a stated guarantee, and the oracle had to excuse it. With the excuse removed, the random runs fail. |
| Park the object if a call could come through | The commonest mistake, a reference for a number, stops it again. |
| Refuse such calls | A step that only waits for an upgrade would cost other callers their calls. |
| **Such calls wait, and an object of the step's own vat fails the step** | Chosen. No call comes through data, a failure or another vat's object. No upgrade that the check can prove safe turns data into an object, so failing guesses nothing. |

A step that awaits one promise, and cannot read that one, now stops nothing. One that also awaited a promise of its vat's own object stops that object if a call comes through it. That is a known issue.
To let other callers pass, the vat would have to know which calls follow the waiting one. Fences say so, but a sender forgets a position once it has passed the gate, which can be before the step even exists.
So every call through a promise would have to keep its position open until its turn, also across a move. That was weighed, and not built. Without it two histories look alike to the vat: the later caller looked the object up itself, or got it from the first caller after that one's call had passed the gate. Its call has an empty fence in both, and must wait in the second.

A narrow form was then built, and undone. A call stayed at the gate if it came through a promise that a stalled step, or a step with several promises, awaited in its vat. Its position stayed open, so fences held back just its followers, and the known case passed. But:

- A caller could still stop the object, by sending both calls together. The second passes the gate before the step exists. To cover that, every call on a promise would wait there for its vat's inbox, and so would every call on the result of a `lookup`.
- A vat whose call waited could move only once, since a move settles when the vat's frames have passed. Any design with open positions must first let a vat move while its last move is unsettled.
- After two moves and the end of the step's vat, a kernel never became idle. That was not traced.

`WrongPromiseTest` has all three cases.

The random runs found one mistake in the chosen design at once: a step that was first parked with its object, and then alone, kept its object's name, so a retry woke the wrong stall.

**Constructors.** A new constructor could round a result on its way. A record that a class wrote has been through its constructor, and the sender checks that a second run changes nothing. So any change by the reader's is
another version's, and is refused, in arguments too. JSON has been through none, and may still be tidied. The reader compares as the sender did, for which a deep copy is no change.

**Costs.** A caller with a mistyped promise waits until an operator fails the step. Later turns pass the step, also after a rollback, where they used to wait. Reading a record in a message now compares its components, as reading a saved one does.

**Tests.** `ResultsAcrossVersionsTest` and `WrongPromiseTest`. In random runs with bugs, a tenth of the steps meet such a value, and the oracle demands that each still runs exactly once.
