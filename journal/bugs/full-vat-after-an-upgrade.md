# A full vat could not be read after an upgrade

Found by: independent tests of programs and of the operator's tools.

**How it showed.** A call that only read a balance failed with `OverQuota`.

**Cause.** Any turn saves its object in the new form, which may be larger.

**Fix.** Before a turn is refused, the kernel runs one with no message, which only loads the object and saves it. What that would add is free. So no list of fields, components and migrations is needed.
A later independent test found that a row's new component still counted, so a full vat could not update a balance. That turn now also reads and puts each row that the refused one would enlarge.

**Cost.** A refused turn loads its object and those rows twice.

**Test.** `FullVatTest.aFullVatCanBeReadAfterAnUpgradeThatAddsAField`, `UpgradedRowsTest`.
