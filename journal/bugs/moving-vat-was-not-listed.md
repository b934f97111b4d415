# While a vat moved, `failures`, `parked` and `vats` left it out

**How it showed.** A vat had 3,000 failures. `failures --retry all` during its move printed "Retried 0" and exited with 0. `failures` and `parked` listed nothing, with no kernel silent.

Found by: an independent tester (a model), on real nodes. The same fault in the list of vats, and in what is shown of one, was then found by reading.

**Cause.** Between the cut and the arrival, neither kernel lists the vat. The commands also read the kernels at different moments, and sent a decision to the kernel where they had seen its id.

**Fix.** A command reads all kernels, waits until each vat that has stopped for a move has arrived, and reads them again. A target that takes over ten seconds counts as silent.
Decisions that found nothing follow their ids to the new kernel. A vat that left while it was being shown is read again.

**Cost.** These commands and the console read everything twice, and a list of incidents keeps every id in memory. A vat that moves twice needed [a second fix](vat-that-moved-twice-was-not-listed.md).

**Test.** `IncidentsOfMovingVatsTest` runs each command at thirty moments of a move, in both directions.
