# Finding cycles in bounded space

There are three kinds, and each has its own answer. All were chosen by reasoning, and then checked by the random programs.

**Promises resolved to each other.** A frame's `via` finds these. Only places that a program can name are listed, since every
cycle is closed by a program resolving to something that it holds. If a cycle has no watcher, no frame would ever go round
it, and its places would hold each other for ever. So a place that is resolved to a promise while nobody watches it sends a
probe.

`via` grows with the path. Cutting it off at 128 names was the first plan. It would have quietly broken "resolution first" on
longer paths, so there is a limit with an error instead: 4,096.

**A call that waits for its own result.** Such a call makes a new hidden place each time round, so `via` never repeats. The
model carries the set of calls that each call is behind, which grows with a pipeline's depth and makes it quadratic in bytes.

| Option | Against it |
|---|---|
| Keep the last eight ids, and stop at 65,536 hops | A ring of nine calls across regions would circulate for 43 minutes. |
| Carry the highest id seen, as in a ring election | A higher id from outside the ring hides it for good. |
| Brent's method: one anchor, moved when the distance doubles | A large ring takes a few more rounds to find. |

`Lineage` is the third: three numbers, on calls whose result has a place.

**Values that contain each other.** `p` is a list that holds `q`, and `q` a list that holds `p`. If a place kept its value as
loose copies, each answer would bring a new unresolved copy and a new watch, without end. A place whose value has references
therefore has a c-list like a vat's. Both promises settle there, and from then on the value is passed as plain data. What is
left is a loop of mentions inside one c-list. It is marked when it forms, and trial deletion runs only on marked entries.
