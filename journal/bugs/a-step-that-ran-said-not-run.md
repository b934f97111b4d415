# The result of a step that had run could say `NOT_RUN`

Found by: an independent tester (a model), on real nodes.

**How it showed.** A step booked a fee and returned a call that was never delivered. Whoever held the step's result saw `NOT_RUN`, so a program that retries on that booked the fee twice.

**Cause.** A step decides its result with a plain resolver, which passes a failure on as it is. Only a call's place was marked as having run.

**Fix.** A step's turn already told its result's home, so that an unwanted failure is listed. That now marks the place too, also when the vat has moved away from it.

**Cost.** None. No frame or row has a new form.

**Test.** `StepCertaintyTest`.
