# From JavaScript, passing a result overtook a call on one of its fields

**How it showed.** After `r.a.open()` and `other.use(vats.promise(r))`, the other vat's `deposit` on `r.a` ran first, 20 times of 20.

Found by: an independent tester (a model), on real nodes.

**Cause.** A call on a field waits in the node for the result. It had no target yet, so it held nothing up. Once it had one, a promise whose value contained that target was not seen to pass it.

**Fix.** Such a call holds up those that pass the promises it waits for, and a settled promise passes every reference in its value.

**Cost.** Those calls wait in the node.

**Test.** `order.test.js`: "a call on a field of a result goes before the calls of those who are passed the result".
