# A turn with a large value put its vat's timers out of order

**How it showed.** A turn that saves or sends over 128 KiB is [held](../design/large-values.md) while that is written. Reading that code against the promise that a vat's timers fire in the order of their times gave two cases, and
a test confirmed each.

- With no fault at all: the held turn sets a timer for 1 ms, and an older one comes due after 20 ms, while the value is still being written. The later one fired first.
- A timer's own turn is held, and then the leader changes or the vat moves. The turn ran again after the timers of other objects that had been behind it.

**Cause.** A held turn's timers do not exist until it takes effect, but the vat's other alarms went on ringing into its inbox. And the mail that has a forgotten turn run again went to the inbox's end.

**Fix.** An alarm that is later than the held turn's first timer waits in a row, as those of an arriving vat do, and is set again when the turn takes effect or is forgotten. Keeping back every alarm would have let
a stream of large turns starve the timers. The mail goes to the inbox's front.

**Cost.** A row for each timer that waits. No stored form changes.

**Test.** `HeldTimersTest`.

Found by: a model that reviewed the changes since cedfcb98.
