# A worker's message passed any list of methods

**How it showed.** A token with `--names bank --methods balance` called `service.exchange` on the service. A node posted its arguments with the service's credentials, and the caller got the reply.

Found by: an independent test of tokens, on real nodes.

**Cause.** Workers send that message to their desks, so every token was allowed the name, whatever its target. A service's lane takes a call of any name.

**Fix.** A lane refuses the name with `UnknownMethod`, so it does something only on a desk, which takes the right to serve. A token with no `serve:` name gets `NotAllowed`.

**Test.** `ServicesTest.aWorkersMessageGetsNoCallPastAListOfMethods`.
