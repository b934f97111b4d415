# Keys ran twice after a restart by a wrong clock

Found by: an independent test of 0.6.0, on real nodes.

**How it showed.** All three nodes were restarted with clocks two days ahead. Six keyed payments, a minute old, were retried, and all six
ran again. When the clocks jumped under running nodes, the keys held.

**Cause.** A kernel leaves *leaps* out of a key's life. Its leader noted a leap for a step of the time that it saw itself, and for an
outage only if kernels had one replica. So with three, the two days of the outage counted. Stories' retention, sessions and the end of
`KeyLost` use the same leaps. By reading, a step that came while a kernel had no leader was missed in the same way.

**Options.**

| Option | Verdict |
|---|---|
| Take the whole time since the last commit for a leap, at every election | Safe, but each election of an idle kernel would add its idle hours to every key's life. |
| Detect that all of a kernel's replicas were down | It needs a new field in the votes, and still misses the step with no leader. |
| Count only the time that the new leader's node has itself seen pass, since it started or the time last stepped ahead | Chosen. It replaces the rule for one replica, and changes no row. |

**Cost.** Keys and sessions last longer by the length of an outage. If a node that has just restarted takes over an idle kernel, they also
last longer by that idle time.

**Left.** Timers still fire by a wrong clock that most nodes share, since a restart after two true days looks the same.

**Test.** `ClocksTest.aClusterThatRestartsByAWrongClockKeepsItsKeys`. A test of the step with no leader passed without the fix too, and was not kept.
