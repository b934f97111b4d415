# A step that touched many saved values ran each leader out of heap

**How it showed.** A step waited for 40,000 results of 16 KiB and read none, or a turn cancelled 600 timers, or a client with many keyed results closed. The step never committed, so every
new leader ran it again and ended too.

**Cause.** Changing a count in a row loaded the row's values, and nothing leaves the cache before the batch ends. Values of over 128 KiB had come to be [stored in parts](../design/large-values.md) and
stayed on disk. Smaller ones did not, nor did those that a release had saved or a move had copied. Below 16 KiB a value was inside its row, so it was also written again.

**Fix.** Loading a row never reads a value's blob. The value holds the blob's number and size, and a turn, a frame or an event reads it. In the four tables that one step can touch in bulk (c-list
entries, tickets, places and saved messages) a value is a blob from 512 bytes up. A resolved place with such a value stops answering watches at once when the batch is full, and answers them in later steps.
A move fails, and leaves its vat unharmed, if one turn touches more than 64 MiB of values, since each changed row is copied whole in that batch.

**Cost.** A value of 512 bytes to 16 KiB in those tables takes three rows in place of one. One that has left the cache is read for each turn that uses it. A blob's count now has its size after it, and a row can mention a blob of
one row with its size. Both old forms are still read.

**Left.** A value of under 16 KiB that a release saved stays in its row until that is next written. Each row that a step touches takes a few hundred bytes of heap, so [large drops are spread out](dropping-many-references.md).

**Test.** `ManyValuesTest`. `ConnectionsTest` now joins the parts of large events and lets time pass between them, as its values come in parts too. Its assertions are the same.

Found by: an independent review of cedfcb98, by models.
