# A reference exported under a narrow interface gave the whole object

**Showed.** An account returned `export(Viewer.class, this)`. Its holder cast that to `Account`, and withdrew.

**Cause.** The interface belongs to the object, and not to the reference. `export` accepted any interface that the object's own extends.

**Fix.** Such a reference can be called in the turn that made it, which is how an object sends itself a message. Passing, returning or saving it fails the turn. A client
refuses to export or publish an object again with fewer methods. A forwarding object for each export would have refused nothing, but two exports would no longer be equal,
and their calls would not be in one order.

**Costs.** A program that handed out such a reference must pass `this`, or a new object with only the narrow interface. References that were handed out earlier stay wide: each is the same name as a wide one,
and nothing saved says which was meant. To take one back, move the state to a new object.

**Test.** `NarrowExportTest`, `ObjectsTest.anObjectThatIsExportedCannotBeExportedAgainWithFewerMethods`.

Found by: an independent review of cedfcb98, by models.

**References that were saved before it cannot be narrowed.** In one history a vat gives a holder `export(Viewer.class, this)`. In another, by a branch of the same program, it gives `this` as a `Purse`, whose `withdraw` the holder later calls by right.
The first two releases saved the object's one name in both, and no interface, so the rows are the same.
