# Retirement stopped behind many stuck targets, or one relayed frame

Found by: a model that read the code.

**How it showed.** While a third kernel was cut off, entries between two healthy ones stayed until the heal if over 256 targets had a frame at the gate, or one frame had been relayed to the silent kernel.

**Cause.** A link's [list of stuck frames](one-stuck-frame-stops-retirement.md) ended at the first frame that it could not name.

**Options.** Sending the list in pages needs acknowledgments, and memory without a bound at the sender.

**Fix.** Targets past the first 256 go into a Bloom filter. An entry that is wrongly taken for one of them only waits for the heal: about one in a hundred with 10,000 stuck targets. A relayed frame's stand-in records its object.

**Cost.** Such a link gets 16 KiB a second. A packet can end with the filter, and a stand-in's row with a name.

**Left.** The filter was of little use past 100,000 targets, and [now grows](filter-of-stuck-targets-filled.md). Frames that a retiring kernel relays are not listed.

**Test.** `StuckFramesTest` and `StuckListTest`.
