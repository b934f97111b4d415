# A preview that was let go and came again wedged its session

**How it showed.** Under `spread`, a client was shown a preview of a shared promise whose outcome had a reference, and let the promise go. Its leader was lost before the commit, and the next one gave it that promise
again inside another result. The session then sent nothing after its next new connection, or a reference in the new result counted as released.

**Cause.** The client counts a previewed outcome's references once, and matches that with one later event. A promise that comes again has two.

**Fix.** The kernel sends no preview of an outcome with references if the promise is shared. Only such a promise can come again. Since [a later bug](preview-outlived-its-sender.md), the client uses no preview of a shared promise.

**Cost.** Under `spread`, those outcomes and the previews behind them wait for the commit.

**Test.** `PreviewedTwiceTest`.

Found by: an independent review of cedfcb98, by models.
