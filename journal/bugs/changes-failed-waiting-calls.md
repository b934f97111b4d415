# A rollback failed waiting calls, and an upgrade failed a waiting creation

**Showed.** Each of these failed 3 of 3 times, and left the payer debited:
- After `rollback --park`, two waiting credits failed with `WrongType`, though one had nothing in its record's new component. A new `Optional` parameter did the same after a plain rollback.
- An upgrade added a parameter to a vat's constructor. It was accepted, and a creation that waited in a pause failed.

And a plain rollback across `long` to `BigDecimal` parked every object that the newer version had saved, with no warning.

**Cause.** Only saved values were read with the program's history, and an unreadable call always failed. No schema lists constructors. The check of a rollback
looked for missing parts, and never at types.

**Options for a call that the older code cannot read.**
- Park it if a vat sent it, and fail it if a client did. Tried first, by the call's charge. That failed: a small call is charged only by sample, and nothing else in a call says who sent it.
- Park every unreadable call to a method that has changed. Rejected: any caller's mistake would stop an account.
- Read it with the newer jar. Rejected: a kernel that came to the program after the rollback does not have that.
- Refuse such rollbacks. Rejected: adding a parameter is ordinary, and an emergency needs a way back.
- Park it if the program calls that method itself, and the arguments have the types in the program's history. Chosen, as `LaterCalls`.

**Fix.** That, and an argument's blank new component is skipped, as in a saved record. `Creations` compares the constructors of the classes that a version's code
names in a blueprint. An upgrade that could not read such an order needs `--allow-removals`, and a rollback needs `--park`. So does a rollback across a saved decimal.

**What failed.** Counting every widened type in the check of a rollback refused `int` to `long`, which the shop of the tests rolls back. Only a decimal
can never be read as its older type, so other values park only if they do not fit.

At first it was enough that the arguments were of the right kinds. A second independent test then stopped an account with 1.5 for a `long`, and another with
"2027-02-30" for a date, which no version can read. Now a call is parked only if it may also use what the later version added. Reading each value
exactly was rejected, since a record's own constructor can refuse it too. A mistake still parks if it comes with something new, or if the method has a widened type.

**Costs.** After a rollback, a client that still passes the newer version's arguments to such a method parks its object too.

**Left.** A waiting call to a method that the older code lacks still fails, as the manual says, and the command does not warn of it.

**Test.** `WaitingCallsAcrossChangesTest`.

Found by: independent tests.
