# `vats move` gave up on a move that was going well

Found by: a model that operated real nodes.

**How it showed.** A vat had 1.2 million objects, each with a parked turn. A minute into the handover, `vats move` said "no answer after 1000 ms". `status` showed -12,288 turns waiting. The move itself ended by itself, two minutes later.

**Cause.** The command took unchanged words for a standstill, and they counted only the bytes confirmed before the vat stopped. Past a GiB they also change too seldom.
`status` subtracts the parked turns from all the stalled ones, and a handover sends those two kinds of row at different times.

**Fix.** The source counts what it hands over, and the command follows the number and not its words. After the cut it follows the link's backlog. A real standstill is reported as one. The difference in `status` stops at zero.

**Cost.** None. `status` still adds up the kernels' tables, so during a move it can count a row twice, or miss one that is on a link. `parked` and `failures` do not.

**Test.** `LongHandoverTest`.
