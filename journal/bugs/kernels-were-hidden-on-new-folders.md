# A kernel moved onto a bare mount point that no kernel gave away

**How it showed.** A node that held nothing, or whose kernels were all moving, restarted without its volume. A kernel moved there, and mounting the volume hid it.

Found by: a review of the project's known faults.

**Cause.** A folder was judged only by the kernels that it should have.

**Fix.** [The map records each folder's id](../design/folder-ids.md).

**Tests.** `WrongFolderTest.noKernelIsHidden*`, `nothingMovesOnto*`, `aMovingKernelServesIfTheRealFolderIsBackBeforeItsOldNode` and `aDrainOntoReplacedDisks*`.
