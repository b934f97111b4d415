# A counter in a later release of a listed library was not noticed

**How it showed.** A program that raised a static counter in a package of Guava was deployed, and its vats shared that.

Found by: a reading of the journal.

**Cause.** Listed libraries were trusted by their packages, and their code was not read.

**Fix.** A new deployment or upgrade is [checked for counters, setters and assignments](../design/libraries.md#later-releases-of-listed-libraries) in them. State inside an object is still missed.

**Test.** `LibraryStateTest.stateThatALaterRelease*` and `aNewFieldOfAListedLibrary*`. Release 0.6.0 [lists fields instead](../design/libraries.md#later-releases-of-listed-libraries).
