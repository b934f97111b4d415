# A move ran timers out of order

**How it showed.** Timers that fell due between the cut and the arrival ran in the order in which they had been set: "close, last call, open".
And two timers for one instant changed places after a move to a kernel with a lower number.

**Cause.** The target noted by id which alarms had rung too soon, and ran them so. Ties are broken by id, whose high bits are the kernel.

**Fix.** The arrival sets those alarms again. A moved vat's timers for one instant go through a second table, which sorts them by when they were set.
Raising the target's serial numbers past the source's would also have given an order, but a kernel could then jump into the ids that a restore skips to.

That table holds one instant at a time. At first, if a vat arrived with overdue ties while another instant's were being sorted, its own went by id. A model that read the code found that. The later ones now go back among the alarms, and are sorted again.

**Cost.** A row is written and deleted for each tied timer of a moved vat. There is a new space, and a new kind of alarm.

**Test.** `MovedTimersTest`, `TimerLinesTest`. A vat's [own line](../design/busy-neighbours.md#timers) has since replaced that table.

Found by: an independent review of cedfcb98, by models.
