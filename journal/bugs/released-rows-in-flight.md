# Work that the second release left in flight stopped its kernel

**How it showed.** A cluster of cedfcb98 was stopped with a message of 3 MiB in an outbox, and upgraded. That kernel threw `MalformedException` under every leader. Comparing each
reader of stored rows with the release's then found four more changes of the kind.

**Cause.** Five stored forms had changed with no reader for the old ones: a large bundle, the two spaces of its chunks (which were given to blobs), a frame on a detour, the frame
for an undone call, and a leaving vat's row. The saved folders had none of them.

**Fix.** Blobs have spaces of their own. An old bundle is read from its chunks until it is acknowledged, and chunks that had half arrived are deleted and sent again. The two
frames' new forms have new tags, and the row's new part may be absent. A kernel's rows and its backups now say format 2, so that an earlier release refuses them.

**Cost.** None.

**Tests.** `SavedInFlightTest`, on folders that cedfcb98 wrote with that test's `leaveWork`, and `MigrationsTest`.

**A wider trial.** cedfcb98 was stopped at a random step of 600 seeded runs of moves, large messages, pipelined calls, timers, new vats and an upgrade, a quarter of them with a cut link. This build finished
each, with every call run once and in order. The stops were clean, and the trial is not kept, since it needs both builds.

Found by: an independent tester (a model), on real nodes.
