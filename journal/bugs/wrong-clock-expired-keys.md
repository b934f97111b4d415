# One wrong clock expired keys, with one replica

**How it showed.** A node started first after an outage, with its clock two days ahead. Its kernel's keys expired, and four of six retried deposits ran twice.

**Cause.** A single replica that hears nobody goes by its own clock, and a lone node believes a jump. Neither can tell a wrong clock from a long outage.

**Fix.** A kernel stores its *leaps*: each step of the cluster's time and, with one replica, each gap between two leaders. They do not count toward the life of a key or a session,
or any other timer of a host. An alarm that rings before that life has been measured is set again. A merge gives the heir the leaps, and one more if the heir's time is ahead.

**Cost.** Keys and sessions can last longer than their time, with one replica by as long as their kernel was idle and down around each restart. One more row in a kernel's header.

**Left.** Programs' timers and `now()` still follow such a clock, or they would be late by the whole of every outage.

**Test.** `ClocksTest`, and `ClocksAcrossMovesTest` for a merge. `SavedReplicasTest` passed a month by jumping the wall clocks, and now lets it elapse.

Found by: a model that reviewed cedfcb98's code and the faults that its documents admitted.
