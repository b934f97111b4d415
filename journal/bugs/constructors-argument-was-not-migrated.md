# A record that a constructor took as an `Object` was not migrated

Found by: an independent test of the fixes for [records without their types](../design/untyped-records.md).

**How it showed.** A vat made a generic holder with a `Money`. After `Money` gained a migration, reading what the holder gave back failed with `WrongType`.

**Cause.** Blueprints did not [name their records' classes](held-record-is-migrated-as-another.md), so it could have been any class's.

**Fix.** A vat's blueprint names them from cluster version 5 on. Release 0.4.0 chooses among constructors by comparing all the bytes, so it would refuse one that did.
A client can write its blueprint before it knows the cluster's version, and still names none.

**Cost.** About 11 bytes for each class of record in a blueprint.

**Tests.** `UntypedRecordsTest.aRecordThatAVatGaveToAConstructorIsMigrated`, `aBlueprintNamesNoClassesBeforeTheRaise`. `aRecordThatAClientGaveToAConstructorIsMigrated` is expected to fail.
