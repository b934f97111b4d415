# A waiting call took in a long stream in one step

Found by: a model that listed the kernel's loops.

**How it showed.** A call waited behind a parked turn while the stream in it grew by 6,000 links. The step that delivered it read and wrote the rows of them all.

**Cause.** Its room counted only bytes, and 16 MiB holds about 300,000 empty links. An answer that waited in an inbox had no room at all.

**Fix.** The [room](../design/streams.md) also counts references, up to one for each 12,000 bytes of heap. Waiting answers have one too. It needs cluster version 5.

**Cost.** The further links stay at their home until the reader asks, and are lost if that is abandoned first.

**Test.** `BacklogsTest.aCallHasWaitedWhileTheStreamInItGrew`.
