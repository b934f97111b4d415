# The folder beneath a witness's volume vouched for an old keeper

**How it showed.** At cluster version 4, a witness started once without its volume, and then with it. After a later outage it lacked the volume again, and the keeper served from an old folder. No release had this rule.

Found by: a model that read the change which remembers a witness's former folders.

**Cause.** Every former folder was remembered, also the one that had only stood in.

**Fix.** When a remembered folder returns, the one that it replaces is not remembered.

**Test.** `ForgottenPastTest.theFolderBeneathThatVolume*`.
