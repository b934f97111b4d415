# Values: our own shapes, in CBOR

**Problem.** Every turn reads a message and an object's fields, and writes the fields and a result. The target was a few
microseconds. The same types must also be compared between two versions of a program, and come from clients that may send
anything.

**Options.**

- *Jackson's data binding.* Not built or timed. It would have needed its coercions turned off one by one, a per-call
  context for references, a list of types that it must never construct, and a second walk of the types for upgrades.
- *A sealed `Shape` for each declared type, on streaming CBOR.* Chosen. Writing goes by the objects themselves,
  so a resolver or a JSON argument needs no declared type. Reading goes by shape. The upgrade check walks the same shapes,
  so it cannot disagree with the reader about what a type contains.
- *Keeping objects in memory between turns.* Not built. A turn that throws would have to restore them, and the kernel would
  have to say when a batch was lost. Loading from the saved bytes each time makes "a failed turn leaves no trace" true by
  construction, and it turned out to be cheap enough. A [later trial](turn-cost.md#why-objects-are-still-decoded-for-each-turn) agreed.

**Measured** with `TurnCost` (processor time, median of seven rounds, three runs on a busy 32-core machine):

| Turn | On Jackson's streams | Allocated | On our own reader and writer (one run) | Allocated |
|---|---|---|---|---|
| Increment, 100-byte payload | 805 to 997 ns | 3.1 to 3.2 kB | 383 ns | 1.0 kB |
| Send, and save a continuation | 1,113 to 1,244 ns | 4.3 to 4.4 kB | 686 ns | 1.7 kB |
| Refusal | 486 to 598 ns | 2.3 to 2.4 kB | 417 ns | 0.8 kB |

Jackson met the target at the first try. But a call set up eleven parsers and generators, for values of a few dozen bytes, and
that [showed under load](../measurements/throughput.md). Commit `522a2a2` replaced them with about 400 lines. A test has Jackson read what they write.

**What the first version got wrong.** These were found by reading it again, not by a failure.

- A limit of 16 MiB did not bound memory. One byte is an empty list, which is read as an object, so a legal message could
  become 16 million of them. Values now have at most a million items, counted on both sides so that what can be written can
  be read.
- A page of 10,000 rows did not bound memory either. Scans now fetch in batches sized by the rows seen, and a page ends at
  4 MiB.
- `Map<K, V> byDay = new TreeMap<>()` sorted in its first turn and silently stopped in its second, since a field comes back as
  its declared type. Saving it is now an error.

**Equality of references.** Replacing a settled promise by its object when a field is loaded looked friendlier. But a key
in a set or a table would then change between turns, and rows would be lost. A reference is equal to what has the same
name, for ever.

**A step's result is named lazily.** If every step had a promise, a failure that nobody waited for would reject that promise
and vanish. A step gets one only when its result is used, and a step that returns the next step hands its resolver on. A
loop of 20,000 steps uses one promise.

## The same, or the turn fails

The first release checked one case of a value that comes back changed: a sorted collection directly in a field. It missed the same in
a record or a row, a record whose constructor refuses or changes what was saved, and a row changed in place. Its round-trip tests
compared with `equals`, which a `TreeMap` and its unsorted copy pass, and used only types that its author had thought of.
`RandomShapesTest` compiles random types and compares each collection's class and order too. 120 seeds, 18,000 types, found no more.

**Sorted collections.** Refusing them everywhere would have been a few lines, but `Map<K, V> m = new TreeMap<>()` is ordinary Java. A
tag of three bytes says sorted, enum or set, and the reader makes that class if the declared type allows it.

**The rest is refused by `RoundTrip`,** which walks a saved value beside its shape and runs each record's constructor again. Decoding
the bytes and comparing would be simpler, but costs a whole read, and `Set.copyOf` orders its items differently in each JVM.

**A row changed in place** could have been saved at the end of the turn. But the manual said that values are copies, so a program may
sort one for display or change one and then decide against it, and saving that would be a new silent fault. The turn fails instead.
`Contents` lists what is in a mutable value's collections when it is got or put, and again at the end. Encoding it twice was rejected because encoding
has effects: it exports objects and makes broken promises. At first any change after a `put` failed too, and that broke one of our own
benchmarks, which puts a field's list in a row and then adds to the field. Such a collection is the program's own, so the turn now fails
only if the change is saved nowhere and did not just empty it.

**`Set.of` iterates in another order in each JVM,** so a failover could move a remainder's cent to another payee. The meter replaces it and its relatives
with ones that keep the order given. It does the same for [hash maps](#the-order-of-a-hash-map).

**Strict input needs no flag.** A vat cannot know who sent a message, and a flag on the message would miss resolvers and JavaScript's
answers. But JSON objects reach the writer as maps, and Java's records as records. Maps are now written with a count and records with
a break, and a record that is read from a counted map must match exactly. Both were already legal CBOR to the first release's reader.

**Numbers.** "Never rounded" cannot be literal, or 0.1 would be no `double`. A decimal is accepted if the nearest binary number prints
as the same digits, so 9007199254740993 and 1e400 are refused, and all that Java, JavaScript or `%.17g` prints is read back.

**Cost,** by `TurnCost` on the first release and on this one, side by side. Median and range of five runs, in nanoseconds, on a busy
machine:

| Turn | First release | Now |
|---|---|---|
| Increment | 330 (312 to 458) | 365 (286 to 388) |
| Send, and save a step | 683 (678 to 720) | 710 (643 to 812) |
| Refusal, which parking also changed | 380 (350 to 468) | 503 (421 to 602) |
| Ten records in a field, and a record's row read and put | 2,446 (2,169 to 2,695) | 2,722 (2,467 to 3,431) |
| The same field, and a row with a list of ten | 2,369 (2,272 to 2,448) | 3,521 (3,077 to 4,172) |

The last is the price of listing a mutable row three times: at its `get`, its `put` and the turn's end. The first version of `RoundTrip`
told shapes apart with a switch on types, and added about 800 ns to the fourth turn. Testing for the usual shapes first removed most of that.

## Two fields, one list

`this.pending = list; this.all = list;` gave each field a copy from the second turn on, so a change through one was missing from the other.

| Option | Verdict |
|---|---|
| Fail the turn | `latest = order; orders.add(order)` is ordinary and harmless, and any record with a list in it would have failed. |
| Fail only the later turn that changes one copy | Needs all that keeping the sharing needs, and then leaves the object stuck. |
| CBOR's tags for shared values | The first place must be tagged before the second is known, and writing twice would export objects twice. Every reader of state would have to follow them. |
| **Write each place in full, and list the repeats' offsets after the fields** | Chosen. State with no repeat keeps its bytes, and a migration, a rollback or an export reads a place as before. |

Only what can change counts, or two fields that start as `List.of()` would become one list. A record with a list inside counts, since its
constructor may copy the list. Rows and messages need nothing: they are copied at the `put` or the call, so every turn sees the same. In three alternating runs
of `TurnCost`, the turn with ten records took 3,171 to 3,263 ns, against 3,187 to 3,249 with the search left out, and allocated up to 176 bytes more.

A view, such as `unmodifiableList(items)`, hides what is behind it. The turn that saves one [reads that from the view's own fields](../bugs/check-for-views-emptied-a-constant.md), and fails if it is in the object's fields too.

Trying all this on a cluster found one more. A payment to oneself got one row twice, changed each copy and put both, and the debit vanished. That now fails the turn.

## The order of a hash map

Netting by `groupingBy(Trade::currency)` gave another order on each node, since enums and `Currency` hash by identity. Setting an enum's cached hash would
need the JDK's internals, and would miss `Currency`. A map that changes its order only on meeting such a key would have to override all of
`HashMap` and its views. So the meter makes every new one linked. That reorders maps with string keys once, at the upgrade, and
differs from a test that the kit runs unmetered. Java promises no order, and a saved map was linked already.
