# `abandon` stopped with "another backup is under way", though none was

Found by: a model that operated real nodes.

**How it showed.** A kernel was abandoned in the middle of a large move. The command surveyed six times while the target cleared its copy, and then gave up. A second run finished.

**Cause.** By reading: a survey tells each kernel that it has ended, and closes the connection without waiting. The next can come first, and a kernel takes an earlier one as live for six seconds.

**Fix.** `abandon` waits for another copy to end, as it waits for moves.

**Cost.** Beside a real backup, it gives up only after about two minutes, and moves wait meanwhile.

**Test.** `BusyKernelTest`.
