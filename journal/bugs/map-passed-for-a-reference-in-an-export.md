# A map passed for a reference in an export

**How it showed.** A program's map with the key `$reference` or `@form` read just as a reference or a later form does.

Found by: an independent test of users' text in the tools.

**Cause.** `PlainValues` put its own keys among the program's.

**Fix.** Such a map is wrapped in `$data`, as on the web port. `inspect` shows it so too.

**Test.** `ExportTest.aProgramsMapCannotPassForAReferenceOrAForm`.
