# A client's own promise showed later changes to its value

**How it showed.** A client resolved its own promise with a map, cleared the map, and then read an empty one from the promise. It also read the references of a decision whose block had thrown, in place of those that it sent next. Neither was in a release.

Found by: an independent tester (a model), on real nodes.

**Cause.** To keep a value's types, the client [gave back the object that it was given](clients-own-promise-had-no-type.md), if the promise had settled to the same bytes.

**Fix.** It copies the value's records, collections and arrays when it is given, and again for each read. The references must match as well.

**Cost.** Those copies, for a value that is not plain data. After a decision in a block that threw, the next one is read as plain data.

**Test.** `OwnPromiseTypesTest.aChangeTo*` and `aDecisionInABlock*`.
