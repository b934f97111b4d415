# A feed's entry or a key's result could grow until it could not be read

Found by: an independent tester (a model), on real nodes.

**How it showed.** An entry held 40 promises, which settled to 1 MB each after it was saved. Every `read` failed with `TooLarge`, so its feed stopped for good. A keyed call that had returned such a record could not be collected again, by a POST or by `once`.

**Cause.** An answer carries the values of all the settled promises that it leads to, and holds 32 MiB. Any other caller can ask for less. These two cannot.

**Fix.** Each avoids that one answer.

| Reader | What it gets |
|---|---|
| `once` | Its session holds the first result and its promises already, so the repeat is settled from that entry. |
| A keyed POST | It is only shown the names of references. So the key's shard keeps them for the holder itself, and sends the node the bytes and the names. The reply is the same as the first, and no value reaches the node. |
| A feed's consumer | New promises in the place of the entry's, each resolved to its original, so that each value follows on its own. |

| Not chosen | Why |
|---|---|
| New promises in every result that is too large | A promise would no longer equal itself, where today there is a clear refusal. |
| A larger frame | A merge ships a row whole, and a node's web port holds an answer whole. It would only move the limit. |
| Passing a settled promise as unresolved | Its home may have forgotten it. |

**Cost.** A turn that reads a feed, and the repeat of a key, weigh their result once more. In such an entry, promises have not yet settled when they arrive, and differ from one read to the next. From 31 MiB, since fences are not weighed.

**What stays.** [Failed promises, and over 25,000 in an entry](feed-stops-at-many-failed-promises.md), needed another fix. A promise in an entry whose own value leads to over 32 MiB fails with `TooLarge`, but the feed goes on.

**Test.** `FeedOfPromisesTest`, `GrownResultsTest`, `WebPortIT.aKeyedResultIsGivenAgain*`.
