# A record that a vat kept as an `Object` skipped its migration

Found by: an independent test of the clients and the web port.

**How it showed.** A generic queue held 5 euros across a migration to cents, and delivered 5 cents.

**Cause.** It was read as a map and written as one, and every map was taken for the present form.

**Fix.** The map remembers its form. A copy that does not is refused if it may be an earlier one. [The design](../design/untyped-records.md) has the rest.

**Tests.** `UntypedRecordsTest.plainDataKeeps*` and `aMapThatMayBe*`.
