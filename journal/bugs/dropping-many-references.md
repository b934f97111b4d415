# A turn that dropped a million references ended its node

Found by: a model that read the code.

**How it showed.** A turn that dropped 20,000 references wrote 78,000 rows in one batch. Each takes a few hundred bytes of heap until the batch ends, so a million would fill 512 MiB. Saving fields that held many references also fetched the entry of each, in every turn.

**Cause.** A step took away all the mentions of a replaced value, row or saved message itself, and retired what that freed.

**Options.** A queue of pending drops would be a new table, which moves, merges, surveys and the recount must all learn. A limit on drops would leave a vat unable to delete what it had saved.

**Fix.** A step takes away 1,024 mentions. The rest pass to *lots*: settled promises in the same c-list, which nothing mentions and whose values each mention 1,024 names. Later steps retire them one at a time, as they do a long stream.
Fields with over 1,024 references have only their new ones checked.

With lots of one name, random runs showed that this must not apply to a loop of values that is being emptied: an emptied entry stayed, and a vat that was given the promise again saw no value.

**Cost.** References past the first 1,024 are released a little later, and lots count as settled promises meanwhile. No format changes.

**Later.** [Sending or saving as many](a-turn-with-too-many-references.md) is now refused, and [cancelled joins](cancelled-joins-filled-a-batch.md) go in later steps too.
Past four million mentions a step used to go back to the entries for all names, since lots take heap for each repeat. It now does so for only 65,536 names (`DropsTest`).

**Test.** `ManyReferencesTest`.
