# A call between two healthy regions can wait for one that is cut off

Found by: a model that operated real nodes.

**On objects, order demands each wait.** `CutOffKernelTest` has twelve vats call and pass each other while one kernel is cut off, and works out from their own turns which calls must follow which. Every call between the other two kernels that waits must follow one that never got out.

**On promises, one wait is not demanded, and it is not fixed.** Whoever passes a promise sends its home a watch, which carries the recipient's count. All of the recipient's frames follow that watch, though only its last, which gives the count back, has to.
If the giver is cut off between the two packets, the recipient's calls wait for the heal. [Escrow](diversions.md#cuts-that-come-close-together) usually delivers the watch.

A fix needs a second fence in each copy and handle, which surveys and merges must follow. Shortening also relies on the watch being behind the giver's calls. That was judged more likely to break order than to help.
The short way was tried: a copy that follows no calls got no fence. Dozens of seeds of the random runs then failed, so the second fence is needed.

**Test.** `CutOffKernelTest.soDoesACallOnAPromise`, expected to fail.
