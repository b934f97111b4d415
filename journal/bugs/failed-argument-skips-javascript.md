# A call with a failed promise in its arguments does not reach a JavaScript object

**How it shows.** A vat sent three one-way calls with a payment's promise each, and the second payment was refused. A Java listener heard all three, and a JavaScript one the first and third. `failures` named only the payment.

Found by: an independent tester (a model), on real nodes.

**Cause.** JavaScript gets values in the place of promises, and a failed one has none. The call fails as `NOT_RUN`.

**Fixed.** The failure now says that a JavaScript object was not called.

**Kept, as a [stated rule](../../docs/develop/failures.md#did-the-call-run).** The call is still not delivered. Sending the promise itself does not help: Cap'n Web 0.12's `deliverCall` awaits every promise in the arguments, and does not call the method if one rejects.
An `Error` in the promise's place would be delivered, but today's listeners would take it for the payment's result. So they would a stub that fails when it is called, since reading a stub's property never throws.
A call that fails and says so is the lesser harm. A vat can wait for the promise in a step, and send its outcome as data.

**Tests.** `errors.test.js`: "a call that a failed argument keeps from a JavaScript object says so".
