# A release that was put off ended a reference that came after it

**Found by** an independent test of the [fix for releases in workers](worker-release-failed-other-calls.md), on real nodes. No release did this.

**How it showed.** A method released its argument and went on working. The process looked the same object up. When the method returned, that reference had "been released".

**Cause.** While a release is put off, a new copy shares the old handle. Only other jobs' arguments counted as keeping it.

**Fix.** A result or a call that brings the reference calls off the releases before it.

**Test.** `WorkersTest.aReleaseThatIsPutOffSparesAReferenceThatCameAfterIt`
