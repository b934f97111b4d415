# Names and vats came apart during `abandon`

| How it showed | Cause | Fix |
|---|---|---|
| `end` left a name with no vat, or a vat with no name | The listing could name a kernel that the vat had left, and relisting could put back a name that had just been ended. | `end` waits until the map records the last repair. Later requests about that name wait behind it. |
| Every request about a name looped for ever | A move's vat was lost and its name freed. The move's step then threw, which undid the removal of its row. | The move fails with `NoSuchVat`, and its row goes. |
| After the command, a lookup answered `Stranded` or `end` failed | A host's reference to a root was stranded. The survey renewed only each kernel's own host, and not those of kernels that had been merged into it. | A host's reference never breaks: it is renewed when it is found stranded. Its calls need no order. |
| A vat ran, but had no name and could not be ended | Its order came from a lost shard, and waited for its program until after the repairs. | Such an order is dropped. Its caller was told that the outcome is unknown. |
| A renewed reference was stranded again at once | It was renewed first, and then turned away from its lost home, which strands it. | It is turned first. |

**Cost.** `end` waits for the whole of the command, and for its next run if it stops.

**Test.** `NamesDuringRepairsTest` and `LongWaitsTest`. In `sim --abandon`, a client keeps making, moving and ending vats under four names, and each vat must then have a name that reaches it and ends it.

Found by: an independent review of cedfcb98, by models.
