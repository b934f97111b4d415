# `close()` returned normally although sends made after the session's end were lost

**How it showed.** A named session was taken over. The old process then resolved a vat's resolver, or made a call and ignored its result, and closed. Nothing threw.

Found by: an independent tester (a model), on real nodes.

**Cause.** Lost work was noted once, when the session ended. Of later sends, only one-way calls threw.

**Fix.** The client counts later decisions, and later results until the program looks at them or uses them. `close()` throws `NotSaved` if any is left.

**Cost.** None.

**Test.** `CloseTest.closeSaysWhatWasSentAfter*`.
