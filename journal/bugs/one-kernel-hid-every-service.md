# `vatline services` listed nothing while one kernel was down

Found by: a test of the operator's tools.

**How it showed.** The command timed out, though most services ran.

**Cause.** It waited for every shard of names, and then for every service.

**Fix.** It gets each kernel's names apart, and prints what has answered after ten seconds. It names the silent services, counts the silent kernels, and exits with 1, so that no script takes a part for the whole.
If its session is on a node of 0.4.0, it asks for the names as before.

**Test.** `ServiceListTest`.
