# Timers whose times had passed fired in the order in which they were set

**How it showed.** One turn set three timers for times a second ago, and they fired as third, first, second. So a call that schedules dated jobs gave another order if a backlog had made it late.

Found by: an independent tester (a model), on real nodes.

**Cause.** The runtime replaced any time in the past with the turn's own, so the alarms tied.

**Fix.** The time is kept. Only times before 1970 still tie.

**Cost.** None. A timer that is set for the past cannot overtake one that has already come due and waits in its vat's inbox.

**Test.** `MovedTimersTest.timersWhoseTimesHavePassedFireInTheOrderOfTheirTimes`.
