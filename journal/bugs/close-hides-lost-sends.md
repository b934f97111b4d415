# `close()` returned although one-way calls were lost

**How it showed.** A client made one-way calls, was taken over, and closed without an error. The calls never ran. A one-way call that the kernel refused was only logged.

**Cause.** `close()` reported lost sends only if it had ended the session itself, so that a second close would be quiet.

**Fix.** The first `close()` throws `NotSaved` whenever the session ended. It also does if a send with no result was refused, and no `saved()` has reported that. After `abort()` it is quiet.

**Cost.** Programs that lost sends in silence now get an exception.

**Tests.** `CloseTest`.

Found by: an independent review of cedfcb98, by models.
