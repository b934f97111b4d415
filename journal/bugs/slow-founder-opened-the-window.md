# A stalled disk let a new kernel start while its absent founder had a vote

**How it showed.** Two founders started a kernel without the third, and the follower's disk stalled for eight seconds just after the election. The kernel then confirmed a write with three voters. That disk was lost, and the kernel waited for an override.

Found by: a model that read the code.

**Cause.** The leader [takes an absent founder's vote first](absent-founder-looked-wiped.md), but gave that up after five seconds, even if it had spent them waiting for its first commit.

**Fix.** Time in which its first entry or a change of members has yet to commit does not count.

**Cost.** None, since nothing else could commit in that time.

**Test.** `SlowFounderTest`.
