# Tools among millions of vats

**Problem.** Among five million vats, `vats --prefix` of one name took 27 s, `vats --by cpu` 22 s, `inspect` 4 s and the hourly search for cycles 66 s. These were single runs of 0.5.0 on
busy cores. Each read every vat. The search also read every row of every table, so its cost grew with the data too.

## Names and rankings

| Question | Now reads | Why not otherwise |
|---|---|---|
| A name or a prefix, and `--by name` | One page of each shard's directory, and then each vat's row (`Listings`) | An index of names in each kernel would be one more row for each vat, and the directory is that index already. |
| `--by cpu` and `--by calls` | The vats that the meters rank first (`Shortlist`) | |
| `--by backlog` | One key for each vat that has mail, if there are under 500 in a kernel | The meters leave out a paused vat's inbox, which is what an operator looks for. |
| `--by size`, which is the default | Every vat's counters, as before | It needs an index by size, which each commit would have to keep. That is a cost on the main path, so it was not built. |

No request changed, so a node of 0.5.0 gives the same answers more slowly.

## The search for cycles

An object is alive if the search has no count for it, or cannot explain all of its count. So leaving a row out can only hide a cycle. `GraphSieve` uses the order of the spaces:

1. The c-lists come first, and show which vats hold anything. Only their objects can be in a cycle.
2. Their exports say which objects' tables have ever mentioned a name.
3. The reader then seeks to those vats' fields and those objects' rows, and past all others.

The directory holds every vat's first object. Such an entry is left out only if it follows no frame. Otherwise its weight may not be in the object's count yet, and a kernel that is absent could hide that frame.

The sieve runs where the rows are read, away from the kernel's loop. A search can go on at another replica, which must make the same parts, so the sieve waits for cluster version 6.

| Option | Why not |
|---|---|
| A stored list of the vats that hold references | It would make the search wholly proportional, and cost a write whenever a c-list fills or empties. |
| Trial deletion from objects whose count has just fallen | It needs a protocol among kernels, where one cut needs none. |

Only the sieve was built. **What still grows with the vats:** each kernel reads and drops two small rows for each, which are the directory's entry and the export. And an account that holds its bank's reference
is searched in full, since it could be in a cycle.

`KeptCutTest` then failed, since its kernel had become one part. A search started again if its last, empty part came from a stand-in. That was an old bug, which only cost time.
A second test keeps a search of many parts.

## WebSockets at the cap

A node reset the 10,001st WebSocket. The cap of 10,000 would have given 503, but the port closes connections once they have half of the process's file handles, and the limit was 20,000. The default cap now
stays below that, and follows the heap. A WebSocket past `max_clients` was accepted, and its session then tried again and again. It too gets 503. Sessions are still not shared among connections.

## Second reading

This was an independent reading, by a model. It followed each kind of row that the sieve drops into the search, and found none whose absence frees an object.

| Dropped | What keeps its objects alive |
|---|---|
| A host's entry | Its weight is positive and in the count, so the count is not explained. |
| An object's export | It has no count, which makes it a root, and explains none of its mentions. |
| Fields or a table's rows | The vat's entries then have mentions that nothing explains. |

Frames, mail, moves, and all rows of promises and resolvers pass the sieve, so the search for deadlocks sees what it saw. `KeptCutTest` only gained a case.
