# After a repeat, a vat's call overtook the client's earlier ones

**How it showed.** A client repeated a long-finished `once` on a new promise, and sent 3,000 calls on that. It awaited the object and passed it to a vat, whose call ran as the 126th. No release had this.

Found by: an independent tester (a model), on real nodes.

**Cause.** The calls waited in a [stand-in](call-overtook-a-repeat.md), and reached the object's fence only when that settled, after all of them had moved on. The client was told the object before.

**Fix.** The session settles a stand-in in the step that resolves it, which splices the object's handle behind its calls. It tells its client of a promise after that promise's last waiter has run.

**Cost.** One splice for a stand-in that held calls.

**Still open.** While the *first* request's promise is unresolved, a vat that is given the object can overtake that request's call, and the calls that wait behind it.

**Test.** `OrderBehindRepeatsTest.aVatThatIsGivenTheObjectFollowsCalls*`.
