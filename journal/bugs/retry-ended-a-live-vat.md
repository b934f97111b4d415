# A retried failure ended a live vat

**How it showed.** A vat sent `end("x")` and ignored the result. There was no `x`, so `NoSuchVat` was listed. Later `x` was made and used, and
`failures --retry all` ended it, with its state.

**Cause.** Calls with a client's grant were not kept for a retry. But only the first host sees a grant, and a vat's call has none.

**Fix.** No call to a host and no step of a host is kept. Those that an earlier release kept cannot be retried.

**Cost.** None.

**Test.** `RetriedFailuresTest`.

Found by: an independent review of cedfcb98, by models.
