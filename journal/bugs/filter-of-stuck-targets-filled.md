# Very many stuck targets still stopped their link's retirement

Found by: a model that read the code.

**How it showed.** With 150,000 targets stuck on a link during a cut, its other entries did not retire until the heal.

**Cause.** The [filter that names them](many-stuck-targets.md) had a fixed size.

**Fix.** From cluster version 5 it grows by layers, to hold over three million targets on one link. That is all the unresolved promises that a whole cluster is sized for.

**Cost.** A grown filter is sent less often, so it still takes 16 KiB a second: every half minute for 150,000 targets, and every nine minutes at its largest, 8 MiB. Entries retire that much later.

**Test.** `StuckListTest.nearlyAllOthers*`.
