# Unread answers of many tokens could fill a node's heap

Found by: a model that read the code.

**How it showed.** In a test of the budget alone. Each POST session could hold one unread answer beyond the budget, of up to a sixteenth of the heap. There is a session for each token on each web thread, so about twelve slow readers of large results were enough.

**Cause.** That [exception](large-results-ended-a-node.md) keeps one token's callers from starving another's, and had no total.

**Fix.** All such answers share half of the budget again. Past that, an answer of over 128 KiB fails with `Overloaded`, as others do.

**Cost.** Several tokens whose callers do not read could then [deny others their large answers](unread-answers-denied-others.md).

By reading, a session's window of 8 MiB only passes through: a result that arrives becomes a counted answer, or is refused.

**Test.** `UnsentAnswersTest.oneUnreadAnswerInEachOfManySessions*`.
