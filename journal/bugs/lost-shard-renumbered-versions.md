# After a program's shard was lost, `rollback --to 1` kept the bad version

**Showed.** Version 2 doubled credits. The kernel with the program's name was abandoned. `rollback --to 1` then exited with 0, and a credit of 100 still gave 200.

**Cause.** The heir numbered the versions that it learnt of from one, so the number that the operator knew meant another jar.

**Fix.** The history that each kernel keeps now says how many versions there have been. It is one more part of the schema, which earlier releases ignore.
The heir takes all those numbers for dropped, and gives the running jar the next. Putting the number in the installation was rejected, since that changes a message.

**Left.** A program that has not changed since release 0.6.0 sent its history is still numbered from one.

**Test.** `ProgramsAndFeedsTest.noVersionsNumberMeansAnotherJarAfterTheProgramHasLostItsShard`.

Found by: an independent test.
