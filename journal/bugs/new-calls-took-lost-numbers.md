# Confirmed calls were dropped as repeats, after old folders or a change of leader

**How it showed.** A kernel had lost a commit whose one-way call another kernel had had. Its next call was confirmed and never ran, and `status` showed nothing. That happened if its leader
changed after an override and before the peer had answered, and with no override at all if the folders were too recent for the keepers to notice.

Found by: a model that read the code.

**Cause.** New frames took the lost ones' numbers, so the counts agreed again. Only an overridden kernel [held them back](calls-after-an-override-were-dropped.md), and only its leader's memory said which.

**Fix.** The kernel stores a count of the times that its rows may have gone back (`Doubts`). [Every new leader](lagging-leader-dropped-calls.md) adds to it.

A link's next frame then starts a `Fork`, which is stored, and goes with its frames until the peer confirms it. The peer passes a fork only if it has had no frame beyond it. Otherwise it takes nothing,
and its report stops the sender, as any loss that a peer sees does. Passing one also drops any half-arrived bundle beyond it, whose parts could otherwise be joined to another's.

Storing which frames were held back was tried first, and also cured the bug. But after a restart each link's first call then took three hops for one, and waited for ever if only the way back was cut. `HiddenWaitTest` caught that.

**Cost.** No waiting. After its first change of leader, each report that a kernel gets has about seven more bytes. One new row, and optional fields in a link's row and in its packets.

**Tests.** `OverriddenPastTest.nor*` (since renamed) and `aCallArrivesOnceIfNothingWasLost`. Every scenario's restarting layout passes forks.
