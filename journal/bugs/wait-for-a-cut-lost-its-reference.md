# `whenCut` never ran if its reference had been a promise, or its object had moved

**How it showed.** `sink = directory().lookup(...); whenCut(sink, ...)` was enough, and so was an automatic move of the sink.

**Cause.** The wait was given to the connection that the reference used at that moment, and the reference was not saved.

**Fix.** The saved step keeps its reference. When one of a vat's connections is cut, and once in each turn in which a send on a saved reference is refused, its waits go to their references' present connections.
One whose reference is broken runs.

**Cost.** The wait keeps its reference's object alive until it runs or is cancelled. A cut looks at all of its vat's waits. A wait that a release saved stays with its first connection.

**Test.** `CutWaitsTest`.

Found by: an independent review of cedfcb98, by models.
