# A true retry in another order was told `NOT_RUN`

Found by: an independent test of 0.6.0, with real processes.

**How it showed.** A client ran `once` over a `Map.of` of five wages, and was killed. In 2 to 4 of 5 restarts its retry got `KeyReused` and
`NOT_RUN`, though all five payments had run. A caller that trusts that pays again under a new key. So it was with an argument
`map.values()`, and with a set of accounts that were looked up in the order of a `Set.of`.

**Cause.** Each JVM walks those collections in its own order. Every sum of a fingerprint counted the order of calls and of lists, so the
retry looked like another request.

**Options.**

| Option | Verdict |
|---|---|
| Give the first result to a retry that differs only in order | Wrong where the order matters, as for a deposit and a withdrawal. |
| Say `UNKNOWN` for any other request that has several calls or a list | Right, but it gives up `NOT_RUN` for most misuses of a key. It needs no new form, so it serves until the raise. |
| One more sum, without those orders. Say `UNKNOWN` if only that one matches, or if one of two processes has none. | Chosen, from cluster version 7. It takes up to 10 bytes of a key that has such an order. |

The first form of that sum counted all results of calls alike, so it could not tell a map of looked-up accounts from one with two amounts
exchanged. A lookup now counts as its name. Other results still count alike, and the block's own result does not count: in
`last = bank.pay(each)` and in a fold, which result is used follows from the order.

**Left.** A block that takes a set's first item, or joins its items into text, makes a request with other values. No sum can know why.
A client of 0.6.0 keeps the bug, since it takes the fingerprint.

**Tests.** `ReorderedRetriesTest`. `OnceTest.theOrderOfSetsAndMaps*` now expects `UNKNOWN` for a reversed list, and `NOT_RUN` for a list with another item.
