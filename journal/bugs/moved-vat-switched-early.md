# A moved vat switched early when an upgrade was repeated

**How it showed.** A vat [moved during an upgrade](move-undid-upgrade.md), and then took no turn. The upgrade was rolled back and repeated. The vat ran the new version while another kernel had yet to hear of it.

**Cause.** A vat forgot the version that it came with only when it next ran. By then the same version was staged again.

**Fix.** A kernel lists the vats that are ahead of it, and wakes them whenever it installs a program.

**Cost.** A space, `VATS_AHEAD`, which has rows only during such a change.

**Test.** `ProgramsAcrossMovesTest`.

Found by: a model that tried to break earlier fixes.
