# Backpressure deadlocked a JavaScript caller

**How it showed.** A page made 1,100 calls whose arguments waited for its own callbacks, or 30,000 that called it back. Nothing moved, and after a minute the session was cut.

**Cause.** The node stopped reading at its limit of calls without a result. The answers that would have given those results were behind the unread calls.

**Fix.** The limit holds back only calls. If a session stands still at it for a second while JavaScript owes an answer, the node reads on, in order, up to three quarters of the session's budget.
Taking answers out of order would not do: a callback can await a call of its own, or return a reference on which earlier calls are still unread.

**Cost.** Such a burst pauses for a second or two. One that passes the memory budget is still cut, with `ConnectionCut`.

**Tests.** `waiting.test.js`.

Found by: an independent review of cedfcb98, by models.
