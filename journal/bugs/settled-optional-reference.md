# A settled promise of an optional reference came back as failed

**How it showed.** `Promise.of(Optional.of(account))` was saved or passed with no error. Its reader got `WrongType`, and the reference was gone.

Found by: an independent tester (a model), on real nodes.

**Cause.** A promise with no name is written as its value, and an `Optional` as its content. That leaves a bare reference, which is read as a promise of that object, and such a promise could not give an `Optional`.

**Fix.** It can now, and a resolver in that place is read as the value. What was already saved reads too.

**Cost.** None. If the reference is itself unresolved, the promise comes back unsettled and follows it, as `Promise.of(reference)` does. A call cannot be pipelined on an `Optional`.

**Test.** `SettledPromisesTest.anOptional*`.
