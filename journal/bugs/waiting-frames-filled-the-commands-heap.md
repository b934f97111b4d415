# Frames under way filled the heap of `abandon`

Found by: a model that read the code.

**How it showed.** The command's heap grew by the whole size of each call that waited behind a lost one.

**Cause.** A survey decoded every frame under way into a list, and kept its positions and changes of counts in ordinary maps.

**Fix.** Those are in its pages too, which overflow to temporary files. So are the stranded positions that such frames become.

**Test.** `LimitsOfAbandoningTest.aSurveyNeedsNoMemoryForEachCallThatWaitsBehindALostOne`.
