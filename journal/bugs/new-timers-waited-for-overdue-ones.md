# New timers waited for overdue ones

**How it showed.** An outage made the timers of 3,000 vats overdue. Another vat's timer, which came due after the restart, fired only when all of those had had their turns.

**Cause.** Alarms ring in the order of their deadlines, and a backlog of them rings no faster than its vats run. Only timers that were set for a [crowded time](../design/crowds.md) could be passed.

| Option | Verdict |
|---|---|
| Ring new alarms from a second place in the queue | A new timer could pass an overdue one of its own vat, and nothing lists a vat's alarms. Not built. |
| Move every late timer to the crowd | An overloaded kernel would pay for three more rows on each timer, and after a failover the timers would get only one share. Not built. |
| **Move them only once the backlog is five seconds late** | Chosen. |

**Fix.** When the first alarm is five seconds late and 256 tasks wait, every timer up to that moment goes into its vat's line, and the line into the crowd at the timer's own deadline. A vat's later timers follow its line, as before.
No row has a new form. Cluster version 5 has no crowd, and is unchanged.

**Cost.** Each such timer writes three more rows. They move at 64 a step, and a new timer still waits for that, but not for their turns. After a shorter outage it still waits for up to five seconds' worth of timers.

**Test.** `CrowdsTest.aNewTimerPassesThoseThatAnOutageHasMadeOverdue`.

Found by: a model that tested crowds of timers.
