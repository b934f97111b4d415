# A promise retired early when a move's source was lost

**How it showed.** A vat's old kernel was lost after it had handed over a waiting call, and before the answer to a promise in that call. The promise's place went while another vat still held it, and that vat's next frame found nothing.

Found by: a model that read the code.

**Cause.** The source gives up a copy's count when its answer comes. The target had the copy and not the answer, so it gave that count up again as it dropped the call.

**Fix.** The target only deletes the tickets of what it drops, and the survey corrects the counts, as it did for calls that were kept for a retry.

**Cost.** What those calls held is freed by the repairs, and not just before them.

**Test.** `UnsettledMovesTest.aSourceThatIsLostBetweenACallAndItsPromisesAnswerRetiresNoPlaceEarly`.
