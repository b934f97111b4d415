# A timer that rang in a retiring kernel crashed its heir

**How it showed.** Timers of a host or a session rang in a kernel just before its merge, and ran at the heir, whose time had not reached them. The heir's count of alarms was then too low. It could skip its own timers, or throw when the next one was due.

Found by: a model that read the code.

**Cause.** A step whose deadline is still ahead withdraws its alarm without fetching it, since that cannot have rung. In another kernel's time it could.

**Fix.** A vat that another kernel made looks its alarm up before it removes it.

**Cost.** One read for each timer that such a vat cancels, if that is not among the next few hundred.

**Test.** `TimersDuringMergeTest` (since renamed or removed).
