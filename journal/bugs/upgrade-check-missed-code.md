# The upgrade check missed code that makes keys or sets fields

**How it showed.** Tests of the [check of keys](key-record-changes.md) found accepted upgrades after which `get` misses a row: a change to a static `Pattern` that the key's constructor uses,
to a method reference, or to a class that it calls through an interface. A new field that a constructor sets through an interface [stayed zero](upgrades-change-values.md) in old objects.

**Cause.** The check followed only calls whose target the instruction names. It saw no static field's initializer, and no reference to a method of the JDK.

**Fix.** It follows the statement that initializes each constant, method references, default methods, and every class of the program that could receive a call. A call on a reference is a message, and is not followed.

A constructor that sorted a key's array in place had counted as one that only checks. If a key has an array, any call or store in its constructor now gives it a fingerprint. The fingerprint also missed a changed increment, jump or case (`aChangeInANestedArrayAStepOrAJumpIsSeen`).

**Cost.** A further implementation of an interface that a key's constructor calls needs `--allow-removals`.

**Tests.** `KeyChangesTest.aChangeInAConstantAReferenceOrAnImplementationIsSeen`, `SilentChangesTest.aNewFieldThatOtherCodeSetsDuringConstructionIsRefused`, `KeyChangesTest.aChangeToAnArrayInPlaceIsSeen`.

Found by: a model that tried to break earlier fixes.
