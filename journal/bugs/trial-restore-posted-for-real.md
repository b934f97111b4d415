# A trial restore on real machines posted to real addresses

**Found by** a review of the manual's caveats.

**How it showed.** Following the manual's steps for real machines gave a copy that posted the backup's waiting payments.

**Cause.** Only a local restore set `hold_posts`.

**Fix.** Neither default is safe: a trial must hold, and a recovery must not. So `restore` refuses a backup with services until each configuration says which it is. It also does if a kernel's file is not on that machine, since a service can move there later.

**Test.** `TrialRestoreIT.aConfigurationMustSayWhetherItsNodePosts` and `RestoreTest.aFileThatIsNotOnThisMachineMayHaveAService`
