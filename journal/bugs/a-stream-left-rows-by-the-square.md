# While a stream's reader was away, n links left n²/2 rows

Found by: an independent check of clients' requests against the promises, on real nodes.

**How it showed.** A vat published 50 empty links a second while its reader's region was cut off. 1,000 links left 486,920 settled promises in its kernel.

**Cause.** The reader's counts kept each link's place, and each place followed all the rest of the stream in a c-list of its own.

**Fix.** A place [stops at the next link](../design/streams.md), and keeps it by a count. That page says what is still open.

**Test.** `StreamsTest.rowsGrowInProportionWhileTheReaderIsAway`. `randomGraphsOfPromisesAreReadWholeAndLeaveNothing` shows that rings of values are still freed.
