# A POST's answer was cut off after 60 s, although it was being read

**How it showed.** A result of 15 MB that was read at 1 Mbit/s ended after 11.4 MB, at every retry.

Found by: an independent tester (a model), on real nodes.

**Cause.** The deadline was set once, before the answer was written.

**Fix.** A large answer is written in parts of 64 KiB, and each that the socket takes renews the deadline.

**Cost.** A slow reader holds its answer's memory for longer, within the same budget.

**Test.** `WebPortIT.aLargeAnswerIsNotCutOff*`, which takes over a minute.
