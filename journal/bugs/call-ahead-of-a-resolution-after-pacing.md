# A call overtook the resolution that it came through, just after its object had been paced

**How it showed.** In seed 229 of the bare kernels' random runs, a call that came through a promise was delivered before the step that waited for that promise.

**Cause.** The last call in a paced object's queue carried that promise, settled. So the vat learned the outcome, and its waiters got a notice. Notices go ahead of mail only if they were there when the last
mail was read, and a paced call is not read from the inbox. The next mail had come through the promise, found it settled already, and ran.

**Fix.** If a paced call brings references and leaves notices, those go ahead of the next mail. It costs nothing that is stored.

**Test.** `PacedResolutionTest`.

Found by: the seeded runs in the simulator.
