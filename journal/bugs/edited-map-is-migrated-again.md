# An edited map was migrated again

Found by: an independent test of the fixes for [records without their types](../design/untyped-records.md).

**How it showed.** A vat kept JSON as a `Map`, and set its amount to 700 cents after a migration from euros. 70,000 were paid.

**Cause.** A map kept its date or its form through an edit.

**Fix.** A `PlainRecord` notices edits, at any depth. After one it may be meant for any version since its date, and is refused if it fits an earlier form among those.

**Tests.** `UntypedRecordsTest.aMapThatIsEdited*` and `jsonThatCameAfter*`.
