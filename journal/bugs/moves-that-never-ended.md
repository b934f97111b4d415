# Some moves neither ended nor failed

**How it showed.** A vat that wrote 30 MB a second was copied for as long as it wrote. A move whose target was silent, or could not get the program, waited without limit. `end` waited behind both.

**Cause.** Pages were sent, and the vat stopped, only with under 2 MiB on the way. And the directory's wait for the target had no deadline.

**Fix.** A page also goes once the last one is confirmed. Five seconds after its copy is whole, the vat is stopped as soon as the target answers, and if it cannot be stopped within a minute the move fails.
The directory waits for a minute. An automatic move that finds another under way is dropped, so that such waits do not add up.

A move still waits for the vat's own kernel, and past the cut for its target, since only they know the outcome.

**Cost.** A busy vat pauses until its last changes have crossed the link.

**Test.** `DirectoryAndMovesTest` and `ProgramsAcrossMovesTest`.

Found by: an independent review of cedfcb98, by models.
