# The last commits were lost with a damaged replica, though its log had them

**How it showed.** One replica's checkpoint was damaged, another lost its disk, and the third was a few entries behind. The kernel waited for an override, which lost those entries.

Found by: a model that read the code.

**Cause.** A log was read only from its own checkpoint on, and entries travelled only from a leader. A replica with no rows cannot lead.

**Fix.** While a damaged replica waits at the gate and hears of no leader, it lends the end of its log to each sound replica that is behind (`Lender`). It reads its files from the borrower's last entry, or from the
borrower's last commit if that one's log ends in another branch. A borrower takes a loan even at its own gate.

A loan is safe at any time, however late. Only a log that is behind the lender's takes it, so by the rule of elections the lender's log has all of the borrower's entries that may commit. And it is never acknowledged, so
it counts toward no commit. A replica that is known to have diverged lends nothing. Nor does anybody lend to follow a lone voter's commits, since an old copy that ran on alone only looks newer.

| The damaged replica | Then |
|---|---|
| Met the damage as it ran | It remembers where its log ended. Once the third has as much, the gate opens. |
| Has restarted, or the third has | Its disk might be old as well, so it takes an override. That now loses nothing. |

The storm also found that a leader could trim all of its log in the moment when a silent voter lost its vote, since that voter was then no follower. It now keeps the usual length for every replica that is wanted.

**What no loan gives back.** Entries that only the damaged checkpoint had, which takes a third replica that is 32 MiB of log or more behind. A log also cannot show that it follows the borrower's if its oldest file starts with a new term's first entry, right after one that the borrower has and does not know to be committed.

**Cost.** One new kind of packet. Nothing stored changes.

**Tests.** `HiddenDamageTest`, and `LendingStormTest`, which loses commits with lending taken out and found that a log can be trimmed exactly at the borrower's last commit.
