# Rows for objects whose maker was abandoned stayed for good

**How it showed.** A kernel that a vat left kept a row for each of its objects whose maker had been abandoned, also after the object was collected. So did every kernel that a repair had told where such an object was.

Found by: a model that read the code.

**Cause.** A collected object tells only its maker. Its home does not know which kernels its vat has passed through.

**Fix.** A survey has those rows deleted once the object is nowhere. So `abandon` frees them whenever it is run again.

**Cost.** They stay until then. There is at most one of each kind in a kernel for each object that a lost kernel had made, so they do not grow with use.

**Test.** `FindingSurvivorsTest.theNextCommandFreesTheRowsThatLedToACollectedObjectWhoseMakerIsLost`.
