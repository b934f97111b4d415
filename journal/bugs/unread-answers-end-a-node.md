# Answers to POSTs that nobody read could end a node

**How it showed.** 80 callers each asked for 6 MiB and did not read. A node with a heap of 256 MiB and four web loops ran out of it. With 512 MiB it held 24 answers, or 192 MiB.

**Cause.** Each token has a session on each loop, and each was held back by its own count. After that it still got a window of results, and made an answer of each. Nothing bounded the sum.

**Fix.** The node counts all unread answers. From a 16th of the heap, each session that has some is held back. Past a quarter, such a session's large answers are replaced by `Overloaded`.
An answer that came through the redirect is no longer counted twice.

**Cost.** Under that pressure a call can run and its caller get `UNKNOWN`. With a key it can ask again. Each session may still pass the limit by one answer.

**Tests.** `UnsentAnswersTest`. The 80 callers were run again on real nodes, which is too slow and too near real deadlines for the suite.

Found by: a model that tried to break earlier fixes.
