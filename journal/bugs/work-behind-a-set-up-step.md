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

**Left.** A call through a remote interface is not followed. Any client or program may call that method again, so no jar says that it runs only once. For the same
reason a trial's check cannot see a call that another program makes from what one version has told it.

**An attempt that was undone.** 76b922dca treated a call like a step if only constructors and migrations send it, and counted the receiver's sure steps as the sender's work. That caught the example. An independent test on real processes then found three faults.

- It **accepted** a timer that was added straight to a constructor, which 0.6.0 refuses. The receiver's steps were counted under their bare names, so another class's `tick` hid the new one.
- It refused an upgrade that added a timer to an unrelated class's method of the same name, and one that only removed a method's last later caller. The migration that it asked for would have started work twice.
- It refused a constructor's query that came to answer through a step, though old objects lacked nothing.

The first two could be mended, by naming the receiver's class and by judging both versions together. The third is the rule itself: no jar says whether a step sets something up or only answers.

**Test.** `ConstructorWorkTest.aTimerThatIsAddedToAStep*`. `aTimerThatIsAddedToAMethod*` shows what is left, and is expected to fail.

Found by: a reading of the manual.
