# `override` stopped at the first refusal, and said "done" before it knew

**How it showed.** Given again after an interruption, it failed at the kernel that had resumed, and never tried the rest. An override that lapsed was also reported as done.

Found by: an independent test of the operator's tools, by a model, on real nodes.

**Cause.** It threw at the first refusal, and took an accepted order for its outcome.

**Fix.** It tries every group, waits up to 20 s for them to serve, and reports each. It exits with 1 unless all serve.

**Test.** `OverrideCommandTest`.
