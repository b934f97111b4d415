# Signs of sleep piled up

**How it showed.** It was not seen in a run. Under `spread`, each request for a vote from another region added two entries to `Confirmations`, and only an answer removes those. A node whose time nobody confirmed kept them without bound.

**Cause.** A sign of sleep asks another region at once, so that the answer may come before a turn needs it.

| Option | Verdict |
|---|---|
| Keep one entry for each peer | An answer covers requests by their numbers, so a newer sign would have to renumber its entry. Not built. |
| **Stop asking early once 1,024 requests wait** | Chosen. The suspicion stays, and the next request of a kernel still needs another region. |

**Test.** `ConfirmationsTest`.

Found by: a model that read the code.
