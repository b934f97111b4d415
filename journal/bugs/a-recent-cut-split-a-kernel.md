# An override split a kernel in two if the cut was recent

**How it showed.** A kernel was down to two voters, and the link between them was cut two or three seconds before an override. Both went on alone, and one side's confirmed calls were lost at the heal.

Found by: a model that read the code.

**Cause.** [The refusal](override-split-a-kernel.md) goes by whom each replica says that it waits for. Neither had noticed yet when it was asked, and both had when the order came.

**Fix.** The order names the running replicas that answered the operator's node. If one of those is a voter and then misses the roll call, the override lapses. So it does not matter when the cut began.
Asking a second time, or timing a round trip between the holders, would only have narrowed the window.

**Cost.** The command can answer "done" and change nothing, also if a replica that it reached dies or stalls in the next two seconds. `status` then names the wait again, and the command can be repeated.

**Test.** `OverrideTest.anOverrideDoesNotSplitTheLastTwoVotersIfTheirCutIsTooRecentToShow`.
