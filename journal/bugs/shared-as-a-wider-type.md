# A turn failed if it held one collection as two types

**How it showed.** A program that ran on cedfcb98 kept a `Deque` in a field, and also in a record whose component is a `Collection`. Every such turn now failed with `UnsupportedType`.

Found by: an independent tester (a model), on real nodes.

**Cause.** The check that fields go on sharing compared the classes that each place would be read as by itself.

**Fix.** The second place takes the first one's object if that fits its type. If it does not, as when the wider field comes first, the turn still fails: two copies would silently part.

A full fix would save the collection's class beside its places. That was not built: it changes the stored form, and the class of collections that share well today.

**Cost.** The changelog has the upgrade step for those programs.

**Test.** `SharedAsWiderTypeTest`, whose second case pins the refusal, which is a [stated limit](../../docs/reference/limits.md).
