# A record that replaced a sealed interface read a debit as a credit

Found by: an independent test of programs and upgrades, on real nodes.

**How it showed.** `Posting` took the place of the sealed `Entry`, with a migration that negates debits. `Debit` had once gained a migration of its own. The upgrade was accepted, and a balance of 70 became 130.

**Cause.** Both records were in form 2, and the reader took the form for its own. The [search for such lookalikes](replaced-record-not-converted.md) followed only records.

**Fix.** One walk now lists every shape that may have written a place: it goes through migrations, promises, `Optional`s and conversions, and must name each kind of shape to compile.
A case says its name, so the reader sends it to the first migration whatever its form. That also mends upgrades that were accepted earlier, for rows that have not been saved since.
Where the bytes cannot tell, the upgrade is refused: behind a promise or a conversion, and for a case with the new record's own name.
`--allow-removals` no longer lifts that refusal, since an unrelated removal needs it. It takes `--vouch record:PLACE`.

A migration that took a `long` for a saved `Long` was told to add a migration. It is now told which type to take.

**Test.** `ReplacedTypesTest`.
