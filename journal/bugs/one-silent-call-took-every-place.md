# One silent call took all of a worker's places

Found by: an independent comparison of workers with 0.4.0.

**How it showed.** Three calls whose stages never completed, under a timeout of 2 s, made a sound call in another lane wait 51 s.

**Cause.** A stage that had timed out [kept its place](given-up-attempt-ran-late.md) for a minute, and each retry took another.

**Fix.** The stages of one call share a place with each other and with its retry. A method that still runs has its own.

**Cost.** A worker can have more unfinished stages than its limit, though not of more calls.

**Test.** `WorkersTest.theStagesOfOneCall*`.
