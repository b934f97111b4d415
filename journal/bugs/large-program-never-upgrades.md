# A large program could be deployed and never upgraded

**How it showed.** On nodes with a small heap, each upgrade of a jar of 5 MiB failed with `TooLarge`.

**Cause.** One message carried the running jar and the new one.

**Fix.** Each goes in a message of its own.

**Cost.** One more message to each kernel.

**Tests.** `RegistryTest.eachJarOfAChangeTravelsInAMessageOfItsOwn`.

Found by: an independent review of cedfcb98, by models.
