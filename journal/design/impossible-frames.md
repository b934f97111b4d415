# A frame that names nothing

**Problem.** A call, count, watch or close that names nothing shows that some count is wrong, so an object may have been collected while it was in use. 0.5.0 counted it in a metric that nobody need look at,
and failed a call as `NOT_RUN`. The counter began again with each leader, so a random run missed any that came before a crash.

| Option | Verdict |
|---|---|
| Refuse for good, as for lost history | That is saved in the rows, so a release that mends the bug could not start the kernel again. |
| Throw before the seal, so that the kernel stops whenever the frame comes | Built in 76f2d545, and taken out. It stopped kernels that had lost nothing, as shown below. |
| Stop only for a frame that the kernel sent to itself | Its own vat may have been given the bad reference by another kernel. |
| **Refuse the frame, and have `status` say so** | Chosen. Random runs fail at the first seal after one. |

**Why stopping was wrong.** The wrong guess was that such a frame shows a fault in its sender or its receiver.

1. A vat in kernel K lets go of the last reference to an object in kernel P, and P collects it.
2. K's folders go back to before that, or an `override` gives that commit up. K holds the reference again.
3. Before P's next packet stops it, K passes the reference to a third kernel, which calls it.

P and the third kernel are both sound, but the call is resent for ever, so P stayed down. `abandon` needs every other kernel to serve, so P had to be abandoned with K, and one kernel's loss became two.
P cannot tell this from a bug of its own, since it keeps no row of a collected object. Refusing is right in both cases: nothing ran, and the caller is told so.

No other source was found. Frames of 0.5.0 and old saved data follow the same counts, and `abandon` releases weight only behind the frames that need it.

Each package states its invariants in its `package-info.java`, and [others do stop a kernel](invariants.md).

**Tests.** `StaleReferencesTest` plays the history above, and `OverriddenHolderTest` does so with an `override`, `status` and `abandon`. The tests that the stop had changed are as they were in 0.5.0.
