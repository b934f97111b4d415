# A saved web call failed after an upgrade added a component

Found by: an independent test of the clients and the web port.

**How it showed.** A POST that had its 202 ended with `WrongType`, "lacks the component", while the same call from Java ran.

**Cause.** JSON had to have every component of the version that read it.

**Fix.** It must have those of the version that ran when it came. [The design](../design/untyped-records.md) has the rest.

**Tests.** `UntypedRecordsTest.jsonMayLack*`.
