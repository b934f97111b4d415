# After a rollback a feed dropped components, and parked its object

**How it showed.** The newer version had appended a posting with a fee. The consumer got it with no fee, and its acknowledgment parked the hub.

**Cause.** Results were written without the components that the running version does not know, while removing their row counted as losing them.

**Fix.** A feed's read writes them into its result, and an acknowledged entry may be removed. A turn that reads such an entry and does not pass it on whole is parked. Other results are as they were, since a reader of the same program would park on them.

**Cost.** None.

**Tests.** `FeedsTest.afterARollbackAnEntryWithANewComponentWaitsForTheVersionThatKnowsIt`.

Found by: an independent review of cedfcb98, by models.
