# Revocations without the map left no administrator

**How it showed.** While the map was down, an administrator whose token expires revoked both lasting ones. The map later refused to revoke the last, but every node went on denying it.

Found by: an independent test of the operator's tools, by a model, on real nodes. No release had it.

**Cause.** Only the map and the command kept the last administrator, and neither counted earlier denials.

**Fix.** A node reads its denials in order, and one that would leave its charter no such token does not count. It neither saves nor confirms a new one of that kind.
Dropping a denial when the map refuses it would not do: the map may need an `override` first, and so a token.

**Cost.** If two groups of nodes each took one denial, the map revokes one token. The other works until there is another such token, and is revoked then.
A node that is cut off, and has not heard of a new administrator, keeps the old one. The command names it.

**Test.** `LastAdministratorTest`.
