# A confirmed call was dropped as a repeat, after two old disks beside a replica that lagged

**How it showed.** One replica was cut off while the other two committed a one-way call, which another kernel ran. Those two then went back to old folders, before the keepers had heard of the commit.
The third had the best log, and led. Its next call took the lost one's number, was confirmed, and never ran.

Found by: a model that read the code.

**Cause.** A leader [started forks](new-calls-took-lost-numbers.md) only after an override, or if its own replica had restarted. This one had not.

**Fix.** Every new term starts them. A leader cannot tell whether those that elected it have old disks.

**Cost.** No waiting. After a kernel's first change of leader, each report that it gets has about seven more bytes.

**Test.** `OverriddenPastTest.aReusedNumberIsNoticedIfTwoAreOldBesideAThirdThatLagsAndNeverRestarted`.
