# A statement of a constructor with no parameters ran before a migration

**How it showed.** The second release ran `Bank() { cents = 500; if (...) cents += 100; }` with a migration that added to `cents`. After the nodes' upgrade, or a restore, a sleeper got 700 where its twin had 200. No release did this.

Found by: an independent tester (a model), on real nodes that held the release's data.

**Cause.** [A constructor's lines tell its statements from initializers](bug-stricter-checks-hit-old-programs.md). They were ignored if it had no parameters, since the compiler's own constructor spans the class.

**Fix.** The compiler's starts at the class's first line. So one that runs an initializer from above its own first line is the program's, and its lines count.

**Cost.** None.

**Still open.** With no parameters and no initializer above it, a constructor compiles as `long cents = 500; { ... }` would, whose initializer must run. A statement that comes before any use of a parameter
also looks like an initializer on the constructor's first line, or in a class with no line numbers. A migration that assigns the field, and does not read it, gets the right value.

**Tests.** `FirstValuesTest.whatOnlyAConstructorsBodySets*`. `soItIsWithNoParameterAndNoInitializerAbove` is expected to fail.
