# A reader's mark escaped a turn's limit of memory

Found by: a tester, on a real node.

**How it showed.** Turns allocated 180 MB and more under a limit of 48 MiB, and succeeded.

**Cause.** After `BufferedReader.mark(n)`, the next read that fills the buffer allocates `n` characters. Only the constructor's size had a forecast.

**Fix.** The mark has one too, also when it is called as `Reader.mark`. Other readers allocate nothing for a mark, and are not charged.

**Test.** Two cases of `CostlyCallTest`.
