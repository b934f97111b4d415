# `saved()` completed although another thread's one-way send had been refused

**How it showed.** A worker sent a value that was too large, and ended. The main thread's `saved()` completed, and the call never ran.

Found by: an independent tester (a model), on real nodes.

**Cause.** A refusal was kept for the thread that sent it, and nobody else asked for it before `close()`.

**Fix.** Until the sender has been told, a lost send fails one `saved()` of each thread that was using the client then, and the first that anyone asks. Its certainty is `UNKNOWN`, since the asker's own sends may be saved.
Failing every later one would have ended a service with a thread for each request.

**Cost.** A thread can hear of a refusal that is not its concern.

**Test.** `CloseTest.savedSaysThatAnotherThreads*`.
