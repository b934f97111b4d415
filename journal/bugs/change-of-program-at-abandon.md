# An upgrade that failed at `abandon` still ran

**How it showed.** An upgrade waited for a lost kernel and failed when that was abandoned. The survivors then ran its code for calls that the old version could not read, while `programs` showed the old one.
A rollback that failed in its second round said to repeat it, and the repeat went back to the bad version.

**Cause.** A change that failed in its first round left its jar staged. One that failed in its second had already swapped the current version and the previous one.

**Fix.** An abandoned kernel's failure does not count, so the change ends without it. After any other failure of the first round, a further round takes the staged version away. A failure of the second
names the command with `--to`.

**Cost.** One more round after a failure.

**Test.** `ProgramsAndFeedsTest` and `RegistryTest`. The latter demanded that nothing be sent after a failed first round. It now demands that what is sent is the old version alone.

Found by: an independent review of cedfcb98, by models.
