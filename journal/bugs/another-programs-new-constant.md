# A step that got another program's new constant was used up

**How it showed.** A payee's program gained a constant, which an upgrade allows. The payer's step could not read it, and failed with `WrongType`: three deposits ran, and two were recorded. cedfcb98 had parked the step until the payer was upgraded too.

Found by: an independent tester (a model), on real nodes.

**Cause.** [The fix for a caller's promise of the wrong type](wrong-type-parks-an-object.md) allowed only for other versions of the reader's own program.

**Fix.** A step records whether it is given the result of a call that its own vat made. Such a step is parked by a value of the right kind that it cannot read, such as a constant, a case or a larger number.
Another kind of thing still fails it, and so does any unreadable value in a step that has only its callers' promises. [That rest](results-that-stay-misjudged.md) stayed open.

**Cost.** A callback that answers with an unknown constant parks the step that called it, and so does a caller's promise that such a step is also given. Parking loses nothing, and an operator can fail the step.

**Replaced** by [parking the step alone](../design/unreadable-results.md).
