# A statement of a constructor with no parameters ran before a migration

**How it showed.** The second release ran `Bank() { cents = 500; if (...) cents += 100; }` with a migration that added to `cents`. After the nodes' upgrade, or a restore, a sleeper got 700 where its twin had 200. No release did this.

Found by: an independent tester (a model), on real nodes that held the release's data.

**Cause.** [A constructor's lines tell its statements from initializers](stricter-checks-hit-old-programs.md). They were ignored if it had no parameters, since the compiler's own constructor spans the class.
Whatever was not known to be a statement was then run.

**Fix.** An assignment is now the constructor's, an initializer, or unclear. The compiler's constructor is the only one, is as public as its class and starts at the class's first line, so the lines of any other count.
What is left compiles just as `long cents = 500; { ... }` does, whose initializer must run. So does an assignment on a constructor's first or last line, or in a class with no line numbers.

Going back to the release's rule, which ran none of these, would give [the opposite wrong answer](first-values.md). So an upgrade is refused if an object may lack such a field, and one that was accepted earlier parks the object.
Neither happens if both readings agree: the value is the type's default, or the migration assigns the field before anything can read it.

**Cost.** A sleeper of such a program, which the second release answered for, is parked until an upgrade whose migration begins by assigning the field.

**Tests.** `FirstValuesTest.anyOtherFirstValue*`. Line numbers are [no longer read](../design/upgrades-that-prove.md#first-values).
