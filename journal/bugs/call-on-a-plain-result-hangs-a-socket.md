# One call on a plain result hung its whole WebSocket session

Found by: an independent test of the clients and the web port.

**How it showed.** `bank.find("nobody").deposit(bank.rate())` never settled if `find` gave null before `rate` answered. Nor did any later call of the session.

**Cause.** The waiting call kept its target's handle, which the slot drops once the result is plain. The send then threw, and that ended every later scan of the waiting calls.

**Fix.** A target that has settled to data is no longer a handle, so the call fails with `NotCallable`. Any other fault in a scan now ends the session with `ConnectionCut`.

**Tests.** `errors.test.js`, "a call fails if its target turns out to be plain data".
