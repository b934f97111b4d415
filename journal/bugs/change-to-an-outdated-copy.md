# A change to a second copy of a row was dropped silently

**How it showed.** A turn changed what `get` had returned, and also called `update` on that row. It succeeded, and saved only the update. Without the `update` it fails with `UnsavedChange`.

Found by: an independent tester (a model), on real nodes.

**Cause.** Once one copy of a row had been put, the others were checked only if they were put too.

**Fix.** They are checked at the end of the turn. One that was emptied or saved elsewhere passes, and so does any whose row was removed.

**Cost.** A turn that sorts or edits such a copy for its own use now fails, and must copy it first.

**Test.** `OutdatedCopiesTest`.
