# After a vat with a backlog had left, its kernel took in 1 MB a second

**How it showed.** 20 MB into an idle kernel took 83 ms before a busy vat moved away, and 18.5 s afterwards, until the next change of leader.

**Cause.** Grants go by the mail that waits. Mail that came while the vat was stopped for its move was counted, and only one of the vat's own slices takes that off.

**Fix.** Removing a vat removes its count. It costs nothing.

**Test.** `DepartedBacklogTest`.

Found by: an independent review of cedfcb98, by models.
