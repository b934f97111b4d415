# An idempotency key expired while its call still waited

**How it showed.** A caller repeated a keyed request every ten hours while its call was queued. The fourth attempt was a new request, and the call ran twice. `once` and keyed POSTs both did so.

**Cause.** The key's day was counted from the first request.

**Fix.** The day starts when the result settles. A waiter used to count as having seen a failure, which would then never reach the operator, so a session's waiters no longer do.
I first had a timer look at the result now and then, but a kernel with an unanswered key then never came to rest. A repeat of `once` also renews the key, as the manual said.
Timers that earlier releases saved look at the result before they forget anything.

**Cost.** One more step for each key, and a row for a key that is repeated. A key whose call is never answered stays. Sessions have a new kind of row and timer, and hosts a new step.

**Tests.** `KeyLifetimeTest`. The test of a key's time in `SessionsTest` expected a key to be gone a second after a repeat, and now checks both limits.

Found by: an independent review of cedfcb98, by models.
