# A denied administrator became the last, and worked again

**How it showed.** Every node confirmed the denial of a leaked administrator. As the map returned, the other lasting one was revoked. The leaked one was then the last, so nodes accepted it.

Found by: an independent test of [the rule for the last administrator](denials-left-no-administrator.md), by a model, on real nodes. No release had it.

**Cause.** The keepers had the nodes' denials, but made the new revocation first and dropped those that no longer fitted.

**Fix.** They refuse to revoke the last lasting administrator that no node denies. If different nodes deny all of them, the most widely heard denials go first.

**Test.** `LastAdministratorTest`.
