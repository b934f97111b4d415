# A program whose shard was lost forgot what its earlier versions had saved

**How it showed.** It was read, and then shown by its test. After an abandonment, a table that an earlier version had removed could come back with another type of key, and misread its rows.

**Cause.** Only the program's shard had the merged schema. Its heir made a new one from the running jar.

**Fix.** Each kernel that runs a program with several versions is sent that schema with the jars, and gives it to the heir.

**Cost.** One more message and row for each kernel at each change. A program that a release upgraded has no copies until its next change, and `rollback --to` its present version makes them.

**Test.** `RegistryTest.anHeirStillKnowsWhatTheLostVersionsSaved`.

Found by: a model that reviewed cedfcb98's code and the faults that its documents admitted.
