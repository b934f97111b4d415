# A holder's rights only widen

## The problem

Sessions and keys belong to a token's holder, so that a token can be replaced while its callers retry. But rights belonged to the token. A narrower token of the same holder could repeat a wider one's `once`,
or take over its session, and get references to vats that it might not look up. A test showed it, and the manual only warned of it.

## Options

These were reasoned, and only the last was built.

| Option | Objection |
|---|---|
| Check each reference that a session hands over | A reference does not say by which name it was reached. |
| Give each set of rights its own sessions and keys | After a change of rights, a retry would not find its key, and would pay twice. |
| Let a wider token widen its holder's others, or suspend them | Creating one token would silently raise another's rights, or stop a running service. |
| **Refuse a token whose rights differ from its holder's, and widen by a command** | Chosen. |

## The design

The charter keeps the rights of revoked tokens, as one grant for each holder. A restore brings sessions and keys back without their tokens, so it writes those rights into the keepers' first row.
The map has no clock to tell when a holder's last session has expired, so it forgets none. Past 8 MiB of them it takes no new holder.
No lapse of time would do either: nodes set the lifetimes, and a key lasts while its call waits. Keeping only an old holder's name would bar it for good, and a caller that then retried under a new holder would pay twice.

Suspension is computed and not stored: a token is suspended while its holder has had a right that it lacks. Only an earlier release's data can be in that state, so the migration just adds an empty list.
A token that can administer is never suspended, so an upgrade cannot lock the operator out.

Earlier releases forgot revoked tokens. A token that was narrowed that way is not found, and the upgrade steps say so. For that reason keyed POSTs keep their `NoLongerAllowed` answer, and the repeat of an earlier release's `once` has the names in it checked.
