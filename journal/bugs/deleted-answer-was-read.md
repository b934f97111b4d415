# A kernel stopped on reading a large answer that it had deleted

**How it showed.** It was found by looking for values that stay in memory longer than the rows that mention their parts. A client lets a promise go, its large answer comes all the same, and the client is then given the promise
again. If the second answer had to wait on disk, the kernel threw `NullPointerException`, and lost its leader.

**Cause.** A connection notes the last answer that may be previewed, and compares it with the next outcome that it tells. The note of an answer that was never told stayed, and its parts did not.

**Fix.** An answer whose value is stored apart is not noted.

**Cost.** Such an answer is not previewed. Nearly all were too large for that already.

**Test.** `UnwantedAnswerTest`.

Found by: a model that reviewed the changes since cedfcb98.
