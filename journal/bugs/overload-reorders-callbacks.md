# Overload reordered the calls that callbacks send

**How it showed.** Once a client had 8 MiB unsaved, 41 callbacks ran at once, and 22 of 60 calls on one reference were out of order. In an outage each callback got a thread.

**Cause.** Callbacks ran in a `ForkJoinPool` of one thread, which starts a stand-in for a thread that waits for a future. The wait for room was such a wait.
The pool also keeps both threads at work afterwards, so after any one wait the later callbacks ran two at a time.

**Fix.** Waits for room, for `room(...)`, for `awaitSaved()` and for the session's start use a latch, and keep their place. After any other wait for a future, the later callbacks go to a new pool ([how](full-queue-reorders-callbacks.md)).

**Cost.** A callback can no longer wait for room that only a later callback would make.

**Tests.** `ClientIT.callbacksThatWaitForRoomOrForASaveStayInOrder`, and `CallbackThreadTest`.

Found by: an independent review of cedfcb98, by models.
