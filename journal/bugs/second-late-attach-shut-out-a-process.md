# A dead process's second late attach shut a newer one out

**How it showed.** A process's attach was late twice, and it died. Its replacement had begun meanwhile, and was refused as the older of the two.

**Cause.** [A second attach is taken however late it is](slow-start-took-a-session-back.md), or a slow link could never connect. The session saved the latest time at which that process could have begun.

**Fix.** It saves the earliest, and moves that to the latest once the process sends anything after the kernel's answer.

**Test.** `SessionsTest.aDeadProcessWhoseSecondAttach*`.

Found by: a model that read the code.
