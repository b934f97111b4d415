# A ring of over 1,000 vats, each `beside` the next, waited for ever

**How it showed.** None of the orders was ever answered. A shorter ring fails with `NoSuchVat`.

Found by: a model that read the code.

**Cause.** The search for a ring stopped after 1,000 names, so that it would not go round a ring of others for ever.

**Fix.** It carries one name that it has passed, takes a new one at each power of two, and stops if it meets that again.

**Cost.** A search along a very long chain now goes to its end. The hosts' `leadsTo` has one more argument. A saved call in the old form fails, and that search is made again 20 s later.

**Test.** `DirectoryAndMovesTest.aRingOfOverAThousandVatsThatAreEachMadeBesideTheNextFails`.
