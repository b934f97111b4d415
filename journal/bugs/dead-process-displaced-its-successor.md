# A dead process's late hello ended its successor

**How it showed.** A node's clock stepped back across its restart. The dead process's hello reached a peer seconds later, while the live one had no connection there. The live one was displaced, and exited.

Found by: a model that read the code.

**Cause.** The dead process had the higher number, so its hello looked like any restart.

**Fix.** A process displaces another only once it has answered something that was asked while the other had the name. One that died before its successor started cannot have.

| How it is met | The question |
|---|---|
| It dials | A challenge with the holder's number, which is random and was drawn after a predecessor died. What follows the hello is kept until the echo, up to 1 MiB. |
| It is dialled | The hello itself, if the holder is the same as at the dial. |
| Through a third node | An echo, with 30 bits of that number in place of the loop's, which every answer repeats. |

Nodes of 0.4.0 already answer all three, so this needs no version. They can still be fooled themselves.
Before the echo a newcomer is not heard, and gets no introduction. So the gate sees only a hello that came a round trip later.

**Cost.** That round trip, on the first connections from a restarted node to each peer that knew its predecessor.

**Tests.** `TwinsTest.aLateHelloOfADeadProcessWithAFastClockDoesNotEndItsSuccessor` and `aSuccessorThatIsHeardOnly*`, and `IncarnationsTest.onlyAnAnswer*`.
