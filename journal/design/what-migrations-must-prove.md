# What migrations must prove

**The problem.** An independent test added a table that the constructor fills, beside a migration of something else. The upgrade was accepted, and a payment passed its limit.
Earlier fixes had asked only whether a migration mentions a field or a step. Each covered the form that was reported, and missed the next: a condition, a second timer, a helper.

**The rule.** Whatever a constructor newly does, the migration from each form must be sure to do too. What the check cannot see counts as not done, so a gap in it costs a refusal and never a wrong value.
Each refusal names a `--vouch` for that one thing. `--allow-removals` no longer covers any of them, since an unrelated removal needs it.

## Where the facts are kept

| Option | Why, or why not |
|---|---|
| New roles and marks in the saved schema | A node of 0.4.0 could not read them, so they would wait for cluster version 5. Schemas that it saved would lack them, and need the jars anyway. |
| Compare with every stored jar | What was vouched for once would be refused at every later upgrade. |
| **Compare with the newest stored jar** | Chosen. Each version has answered for those before it. Nothing new is saved, so it is safe in a mixed cluster. An upgrade loads one more jar. |

If that jar cannot be loaded, all of a constructor's work counts as new.

## How it is proved

One small interpreter follows all paths through the bytecode, and into the program's own methods.

- **Fields and tables.** A migration must assign or fill each on every path that returns. A read does not count, nor another object's field, nor a lambda that may never run.
  A loop or a `forEach` counts if every round fills it, since that is how a map moves into a table, but [not for what the constructor is sure to fill](../bugs/loops-and-inner-classes-passed-the-check.md). The value is the program's business.
- **Work.** Each way from the constructor to a step or a call is counted. One under a condition or in a loop carries a fingerprint of [all the code that the constructor can reach](constructors-in-loops.md).
  A migration must start just what is new, since a copy of the whole constructor would start the old timers twice. A delay or an argument can change freely, as an old field's first value can.
- **Records.** The constructor is followed with zero or nothing for the added component. It must not throw because of that, fill it from a clock or by chance, or fill it by other code than before.
- **Exceptions.** One that vanishes is a removal. Looking for another in its place is a renaming.

With Jackson among a program's own classes, the first version took 30 seconds of a kernel's thread. It now follows only methods that are handed the object or lead to work, and at most 200 calls from a record.

Running the code on made-up values was rejected: no made-up account number passes a real constructor's checks, and one run shows one path.

**Wrong guesses.** At first any start in a migration paid for a conditional one in the constructor. `MutatedProgramsTest` found within twelve seeds that a `try` could skip it.
An empty migration was thought to have no purpose but to leave fields empty. But it is also how a removed field is dropped, and the least that "add a migration" asks for.

**Tests.** `MutatedProgramsTest`, `FirstValuesTest`, `ConstructorWorkTest`, `AddedComponentsTest`, `RenamedRefusalTest`.
