# A stage's large answer failed as `ResolverDropped`

Found by: an independent test of clients on small heaps.

**How it showed.** With a 128 MiB heap, 3 MiB from `client.promise` gave `ResolverDropped`, and `close()` threw `NotSaved`. 9 MiB gave `TooLarge`.

**Cause.** The client rejected the promise only for its own refusal. It does not know the kernel's lower limit, and had released the resolver by the time that it heard of one.

**Fix.** A stage's answer of over 16 KiB is followed by a small request that rejects the promise with `TooLarge`. The first decision counts, so that has an effect only if the answer was refused. Waiting for the refusal would have raced with `close()`.

**Test.** `SmallHeapTest.aStagesAnswer*`.
