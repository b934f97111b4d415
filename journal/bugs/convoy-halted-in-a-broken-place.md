# A kernel threw when a convoy halted in a place that a cycle had broken

**How it showed.** One of 3,000 new seeds of the kernel's random runs ended with a `NullPointerException` in `Places.halt`.

**Cause.** A place that forwards notes the length of the [convoy](../design/convoys.md) that has left it. Breaking a cycle takes its forwarder away and gives it a failure, but left that length.
A later call that was too long for the convoy then halted the place, which needs the forwarder.

**Fix.** No call joins a convoy from a place with no forwarder, so it fails as the promise has. That also covers places that are already stored so, which clearing the length at the break would not.

**Test.** `RandomRunsTest.aConvoyDoesNotHaltInAPlaceThatACycleHasBroken`, in the kernel.
