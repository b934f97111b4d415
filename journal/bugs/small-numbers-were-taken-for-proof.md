# Small numbers were taken to show which copy was put

Found by: an independent test of [the check of items](items-show-which-copy-was-put.md).

**How it showed.** A turn added to what `get` returned, and had `update` save the first few of that. It ran for the row `[900, 800, 700]`, and failed with `UnsavedChange` for `[9, 8, 7]`.

**Cause.** The JDK has one object for each small number. An item that every copy had was taken to come from the one that `update` gave.

**Still open.** Letting such an item show nothing was built, and undone. An addition to a second copy of a row of small numbers was then lost in silence again, which is worse.

If what is put equals the unchanged copy, an older rule still fails the turn. On `[9, 8, 7]`, one turn adds 1 to a copy and puts its first three. Another adds 1 to a copy, and puts a `List.copyOf` of the other, which loses the 1.
The runtime sees the same objects in both, and a needless refusal is the lesser harm.

**Tests.** `UnsavedChangesTest.aPartOfAChangedCopy*` (since renamed or removed) and `theSameObjectsFail*`. `evenIfItsNumbersAreSmall` and `evenIfThatPartHas*` are expected to fail.

Release 0.6.0 replaced this fix with [a rule that compares no items](../design/copies-of-a-row.md).
