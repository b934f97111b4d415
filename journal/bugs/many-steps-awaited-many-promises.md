# A turn in which many steps awaited the same promises ended two nodes

Found by: an independent tester (a model), on real nodes.

**How it showed.** One turn had 3,000 steps each wait for the same 1,000 promises. Two leaders with 512 MiB ran out of heap in turn. With 2,000 steps it took 13 s.

**Cause.** Each pair of a step and an unresolved promise is a row, and the limits counted it as eight bytes.

**Fix.** Each pair counts 240 bytes toward the limit on what a turn's copies may take, and past that the turn fails with `TooLarge`.

**Cost.** The limit is 2.1 million pairs with 512 MiB. A step that is refused is parked, and runs on a larger heap.

**Test.** `TurnSizeTest.eachStepsWait*`.
