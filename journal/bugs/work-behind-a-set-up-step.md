# The check of constructors' work stopped at steps and calls

**Showed.** By reading. A constructor saves a step `setUp`, and an upgrade adds a daily timer to that step. The upgrade was accepted, and old objects, whose
`setUp` had long run, never got the timer.

**Cause.** `StartedWork` counted a step or a call as one piece of work, and did not look at the code that it leads to.

**Options.**
- Ask for a vouch wherever the check is blind, which is whenever code changes that a constructor's step or call can reach. Rejected: the usual constructor starts a
  recurring step, which does run again in old objects, so every change to that step would need a vouch that says nothing.
- Follow every step and call, and count what they start. Rejected for the same reason.
- Follow only a step that none of the class's methods or steps can start, and count only the steps that it is sure to start. Chosen. Counting its calls and
  branches too would refuse each edit of a one-time timer, such as an order's expiry.

**Fix.** `Conduct` adds those steps to the constructor's work, so a migration or a vouch must answer for them.

**Calls.** At first a call through a remote interface was not followed, since any client may call that method again. But that does not give old objects the
work. `SetUpMessages` now treats a call like a step, if no method or step of the program sends it. Its steps count as the sender's work. To count them as the
receiver's was rejected: one migration of a bank would then answer for a timer that `register` starts for each account. If the receiver's migration does start the
work, the deployer vouches.

**Left.** Work in a branch of such a step or call is not counted, and nor are its calls. A trial's check cannot see a call that another program makes from what one
version has told it.

**Test.** `ConstructorWorkTest.aTimerThatIsAddedTo*`. `aTimerInABranch*` shows what is left, and is expected to fail.

Found by: a reading of the manual.
