# A record that a vat held as an `Object` was migrated as another

Found by: an independent test of the fixes for [records without their types](../design/untyped-records.md).

**How it showed.** A vat kept a `Quote` of 500 cents as an `Object`, and passed it for a `Money`, which has a migration from euros. 50,000 cents were paid.

**Cause.** Plain data kept a form's number, but not whose form that was.

**Fix.** A call to a method that takes plain data, or is generic, lists hashes of its records' full names after the end of the value, beside the dates. Plain data keeps its hash, even in a field that the running version lacks, and is written as a map again, as 0.4.0 wrote it.
Only a class that has or had that name migrates it, also when JavaScript passes it on. Any other reads it as a map, and refuses it if it could be one of its own other forms.

That refusal cannot be an answer. A client's class need not have the program's name, so `Quote(500)` may be a quote in cents, or an old client's `Money` in euros. The bytes are the same.

| Also tried | Why not |
|---|---|
| Go by simple names, so that a client's own `Money` is migrated too | A program's `Fx.Money`, always in cents, went through `Money`'s migration, and 50,000 were paid again. |
| Name the classes in results too | A key's fingerprint hashes a settled promise's bytes, in 0.4.0's clients too. A true retry across the nodes' upgrade would get `KeyReused`. |
| Name them in every call | Every call with a record would pay for it. |

**Cost.** About 11 bytes for each class in such a call, and in the plain data that is saved. A renaming of a record takes two seconds, as its other changes do.

**Tests.** `UntypedRecordsTest.aRecordThatIsKeptAsAnObjectIsNotMigratedAsAnother`, `onlyItsOwnClass*`, `aRecordIsKnownInside*`, and `WebUpgradeIT.anOldRecordInANewResult*`.
