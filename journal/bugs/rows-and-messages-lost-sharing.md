# A collection that was in one row or message twice came back as two

**How it showed.** A row held one list in two places. A later turn added to one, and the other lacked the item. The same held for steps' arguments, calls and results.

Found by: a model that read the code, while fixing [the same for fields](constructor-split-a-shared-list.md).

**Cause.** Only an object's fields recorded what they share.

**Fix.** A vat lists the shared places after the value. Earlier releases stop reading where the value ends, and get copies as before, so this needs no new cluster version. A row is read back on trial, as fields are.

A message is not, which is a known issue. Its sender may not know the reader's types, and failing `return set.reversed()` or `step(order, order.lines())` would refuse ordinary programs.

**Cost.** A program that put one mutable list in two places of a row, and relied on getting two, must make two. Each collection in a row or a message is noted as it is written.

**Tests.** `RandomValuesTest`, `SameAgainTest`, `RollbacksTest`.
