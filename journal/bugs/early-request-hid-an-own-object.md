# A true retry failed if its first request was sent early

**How it showed.** With no fault, and in one process, a retry of `once` got `KeyReused`, as `UNKNOWN`. Its first request had been [sent early](../design/early-requests.md), with a promise that then settled to an unpublished object of the client's, or to a lane that a vat handed back.

**Cause.** The session finishes an open sum with the kernel's name of each object. The client counts those two kinds by other numbers. So neither the retry nor the client's own later fingerprint matched the finished sum.

**Fix.** With that later fingerprint the client sends what the open sum came to, by the session's own arithmetic, so they cannot differ on any kind of object. It now goes before any retry that the same outcomes set free.
A client with over 4 MiB of early requests sends none, so in the whole sum a promise of an unpublished object also counts as the kernel's name.

**Test.** `RandomArgumentsTest`, which mixes kinds of argument, routes to each object, and the moments of answers, outcomes and retries.

Found by: an independent test of the clients, by a model.
