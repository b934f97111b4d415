# A call site that an overflow broke failed turns until a restart

**Showed.** Only by reading: the stack overflows under a deep recursion of the JDK's, just as a lambda or a concatenation is first linked. Every later turn that reaches it fails.

**Cause.** The JVM remembers a `BootstrapMethodError` for as long as the class is loaded, and only an abort inside a library replaced a deployed program's classes.

**Fix.** Such an error whose cause is the stack, the heap or a forced stop aborts its turn, and the program gets new classes.

**Costs.** That program's initializers run again. A class of the JDK that breaks in the same way still ends its node.

**Test.** `BrokenClassesTest.aProgramWhoseCallSiteAnOverflowBrokeGetsNewClasses`.

Found by: a model that reviewed cedfcb98's code and the faults that its documents admitted.
