# The values of settled promises were counted nowhere

**How it showed.** One turn passed a settled result of 100 kB to 6,000 vats, and each leader ran out of heap in the seal. One such call in each turn queued gigabytes behind a promise, and was neither slowed nor cut.

**Cause.** A settled promise travels with its value, and every frame had its own copy. The turn's limit and the connection's count saw only the message.

**Options.** Counting each copy against the turn's 48 MiB is simple, but it refuses broadcasts that used to work, such as 2,500 calls with 64 KiB. So the copies were removed.

**Fix.** A connection counts the settled values that a call leads to, in full. Once a batch has copied 4 MiB of them, further frames and rows only mention the value's one blob, and it is read as each
frame leaves. What is left for each mention is at most 512 bytes, and that counts against the turn.

**Cost.** Past those 4 MiB, each such value takes a packet of its own. Between kernels, an array of less than a part may now come ahead of its frame. A turn that mentions settled promises
about 100,000 times fails with `TooLarge`, and a vat that passes large results is now slowed or cut like one that sends their bytes.

**Test.** `ManyValuesTest`.

Found by: an independent review of cedfcb98, by models.
