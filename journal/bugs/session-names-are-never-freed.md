# An expired session's name is never freed

**How it showed.** A token's holder that gave each process a new session name was refused with `NotAllowed` for good once a shard of the directory listed 100,000 of them, though those sessions had expired.

Found by: an independent tester (a model), as a lead. The simulator confirms it.

**Cause.** Nothing tells the name's shard that its session has ended.

**Fix.** The limit is now on a holder's new names in a week. A count that is full starts again if it began a week ago, or before there was a record of that.

**Cost.** One more row for each holder in a shard. A holder can add 100,000 small rows a week to each.

**Later.** The name itself is now [freed](../design/session-names.md).

**Tests.** `InheritedSessionsTest.aHoldersNamesCount*` and `OnceTest.anExpiredSessionsNameIsFree`.
