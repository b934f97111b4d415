# An export left out the calls that waited in a service

Found by: an independent test of the operator's tools, on real nodes.

**How it showed.** A vat with 1,000 had sent 300 to a service with no worker. Its balance and the export's `calls` added up to 700.

**Cause.** The export listed the kernels' own messages. A service keeps a call in a table, and passes it on packed inside another. A host does the same with the call to a new vat's constructor, so an opening balance was missing too. A service's own calls, such as `exchange`, were listed like a program's.

**Fix.** `PackedCalls` lists each such call under its own method and arguments, and leaves out the calls and timers that services and hosts make for themselves.

**Cost.** An export reads the backup three times, not twice.

**Test.** `ExportTest.moneyAddsUpOnItsWayToAServiceOrANewVat`.
