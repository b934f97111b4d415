# A move between kernels whose times differ upset timers

**How it showed.** A vat left a kernel that was a day ahead. Its `now()` stood still, and a timer of 1 s did not fire. The other way, a timer of twelve hours fired at once.

**Cause.** A vat's time never goes back, but its alarms go by its kernel's, and nothing compared the two.

**Fix.** The offer has the vat's time, and the answer the target's. If either finds the other more than three seconds ahead, the move fails with `MoveFailed`, and says why.
A frame's delay can only hide a difference, so a slow link fails no move.

**Cost.** A kernel that is ahead cannot be balanced or retired until the clocks catch up. A move has two more kinds of signal.

**Test.** `ClocksAcrossMovesTest`.

Times are not compared again after the offer. They can then part only if most clocks around one of the kernels jump during the copy. If the target's does, the vat sees what it would have seen had the jump come a moment
after its arrival. If the source's does, the vat's timers are late, and never early, until the clocks catch up. A second comparison would only shorten that window, since a move cannot be given up after its cut.

Found by: an independent review of cedfcb98, by models.
