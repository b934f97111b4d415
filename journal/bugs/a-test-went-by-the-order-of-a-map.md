# A test failed by the order of a `Map.of`

Found by: CI, after the same commit had passed a full run.

**How it showed.** `ManyRowsTest.amongThousandsOfIdleVats*` ranked vats by their calls, and got `ann` where `carol` was due. It asked for three
rankings in the order of a `Map.of`, which each JVM chooses. The two orders of six that asked for calls last failed every time.

**Cause.** A rate is of the last five to ten seconds. The test waited five after its calls, and the other two listings took 2.2 and 3.2
simulated seconds. Those are 28 and 40 round trips of 80 ms, for a probe that the test limits to few rows. So the calls had left the window,
and the product's answer was right.

**Fix.** The test asks in a fixed order, and makes its calls just before their listing. It asserts all that it did.

**Elsewhere.** The source has 409 such collections, too many to read. So all tests but those with real processes were run once on a JDK
whose `Map.of`, `Set.of` and `HashMap` noted each place that walked one with no fixed order. That includes keys with identity hashes, such
as enums. It found 66 places, by sampling where walks were very frequent.

- Three tests made calls in such an order, as did two loops of a test with real processes that a search found. None had failed. They now sort.
- The oracle walks sets of references that have an enum. It runs after a seed has ended, so only the choice among violations can vary.
- A client writes a `Set.of` in the order that its JVM gives, so such a message has other bytes in each JVM, of the same length.
- The rest sort, sum or compare what they walk.

**Two more tests failed once each beside heavy load,** in one of four full runs. Both causes were found by reading.

- `ChoreTest` found a named thread at its usual priority. `LowPriority.forThreads` gave up its whole search if any thread ended while it
  was being read, so the product had the bug. It now passes over that thread.
- `CleanStopTest` could not listen on its port. The port was one of those that the system gives to outgoing connections, and the test leaves
  it free between its 30 rounds. `TwoNodes` now takes ports below that range.
