# A full vat could not be read after an upgrade

Found by: independent tests of programs and of the operator's tools.

**How it showed.** A call that only read a balance failed with `OverQuota`.

**Cause.** Any turn saves its object in the new form, which may be larger.

**Fix.** Before a turn is refused, the kernel runs one with no message, which only loads the object and saves it. What that would add is free. So no list of fields, components and migrations is needed.

**Cost.** A refused turn loads its object twice.

**Test.** `FullVatTest.itCanBeReadAfter*`.
