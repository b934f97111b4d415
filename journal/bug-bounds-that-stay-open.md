# Five limits that were weighed and left

Found by: a model that read the code.

| What | Why it stays | Test, expected to fail |
|---|---|---|
| One vat can fill the disk, and no version of a program is deleted. | Any cure refuses a write that works today, or deletes a version that `rollback --to` promises. A refused step is parked, which stops its vat, and the kernel cannot know which vat matters. That needs a quota that an operator sets. | `UnboundedStorageTest` |
| A failed result keeps its place until its holder looks. | The place is how the undone call is found, to be dropped after a look or listed for a retry without one. Retiring it sooner gives up the retry. It lasts only while a program holds the result, so tables still follow what programs hold. | `OpenBugsTest.aFailedResult*` |
| Promises that wait for each other through steps wait for ever. | A step may use its resolver or pass it on, and any holder of a resolver may decide it. The kernel cannot tell such a deadlock from a long wait. A timeout or an operator ends it. | `OpenBugsTest.promisesThatWait*` |
| A chain's later calls travel with every hop. | That is what makes a chain cost one trip. Leaving large arguments behind adds a delay for each few hops. A convoy has 64 messages, so each is moved at most about that often. | `OpenBugsTest.aChainMoves*` |
| A vat that makes a new object for each send is cut without being slowed. | Only the object that sent is slowed, so that the rest of its vat can release the flood. A new object has no debt, and slowing all of them would slow the bystanders. The cut is explicit, and loses nothing. | `OpenBugsTest.aVatThatMakes*` |
