# A round's calls and migrations lost their caller

**Showed.** A timer that `vats each --migrate` started threw `Caller.Unknown`, and was parked for good. A round whose listing was overtaken failed all its
300 calls in the same way, which used up its name.

**Cause.** A host drops the caller of a message whose method no program lists, and none lists the migration's. And an overtaken listing began again from a
host's timer, which has no caller.

**Fix.** The migration's message always carries its caller, as a constructor's does. An overtaken page returns the round's progress unchanged, and the
command asks again, so the timer is gone.

**Test.** `CallersOfRoundsTest`.

Found by: two independent tests.
