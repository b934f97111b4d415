# A JavaScript error with a `type` property did not have its name as its type

Found by: an independent test of the clients and the web port.

**How it showed.** `CardDeclined` with `type: "card_error"` reached Java as `card_error`, and without its `origin`.

**Cause.** Any `type` was taken for that of a failure that is being passed on.

**Fix.** Only an error with one of the three certainties is such a failure. Any other keeps those properties among its details, as `ownType` and so on.

**Tests.** `errors.test.js`, "the class survives with no properties", which had demanded the fault.
