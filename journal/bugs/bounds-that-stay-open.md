# Five limits that were weighed and left

Found by: a model that read the code. Later mended: [convoys](../design/convoys.md), [many senders](../design/many-senders.md), [failed results](../design/ignored-results.md) and [deadlocks](../design/cycles.md#promises-that-wait-for-each-other-through-steps). The tests named here have moved.

| What | Why it stays | Test, expected to fail |
|---|---|---|
| A failed result keeps its place until its holder looks. | The place is how the undone call is found, to be dropped after a look or listed for a retry without one. Retiring it sooner gives up the retry. It lasts only while a program holds the result, so tables still follow what programs hold. | `KeptFailuresTest.aFailedResult*` |
| Promises that wait for each other through steps wait for ever. | A step may use its resolver or pass it on, and any holder of a resolver may decide it. The kernel cannot tell such a deadlock from a long wait. A timeout or an operator ends it. | `DeadlocksTest.promisesThatWait*` |
| A chain's later calls travel with every hop. | That is what makes a chain cost one trip. Leaving large arguments behind adds a delay for each few hops. A convoy has 64 messages, so each is moved at most about that often. | `DeepPipelinesTest.aChainMoves*` |
| A vat that makes a new object for each send is cut without being slowed. | Only the object that sent is slowed, so that the rest of its vat can release the flood. A new object has no debt, and slowing all of them would slow the bystanders. The cut is explicit, and loses nothing. | `ManySendersTest.aVatThatMakes*` |

## What was tried

Each trial ran on bare kernels 40 ms apart, and none was kept.

| Limit | Trial | Outcome |
|---|---|---|
| A new object for each send | A turn's new objects inherit its object's debt. | A line of objects that each make the next was slowed: 31 sends in 3 s, against 297. But workers made by an object that sends nothing itself were cut as before. And a helper that a flooding object made, to release its flood, waited 4.2 s in place of 40 ms. That breaks the promise that the rest of a vat goes on. |
| A chain's later calls | A convoy counts its calls' bytes as well. | In 40 hops, arguments of 3 kB moved 21 times each. With 1,500 bytes counted as a message they moved 11 times, and with 300, 4.6 times. That last convoy has about six calls, and each further convoy can cost a delay. So ten hops would no longer cost eleven. |
| A failed result | Its holder gives up its count when it is told. | The place retires, but three cases of `IgnoredResultsTest` fail, since an ignored failure is no longer listed as promised. Keeping the undone call under another key would only move the row. |

The other two were not built.

- **Steps that wait for each other.** A search within one vat would pass the test, and miss every knot between two. A sound one must know that no other holder has the resolver, so it needs a consistent cut, as the search for cycles of objects has. `why` names such a `DEADLOCK`, and `break` ends it.
- **A full disk** has since been mended by [quotas](../design/quotas.md).

The test of new objects was at first wrong. Its hard cap was only twice its soft limit, where the slowest pace begins, so even a single object was cut. It now has a lower soft limit, a tighter bound, and that single object as its control.
