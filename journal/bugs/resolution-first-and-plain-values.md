# Does a call on `p.get()` come through the resolution?

Found by: the audit.

**The question.** A vat gets a promise's resolution no later than any message that it receives *through that resolution*. A call on the value that `p.get()` returns can arrive first.

**Why that is no bug.** Such a call is addressed to the object, and no resolution takes it there. The value is the same reference as one that was got in any other way: it compares equal, shares one entry, and can be saved and passed on for years.
To order calls on it, every copy would have to name each promise that ever led to it, and resolved promises could not retire. A call on `p` itself is covered even after the sender has been told, and takes the same direct way. So a program that needs the order keeps `p`, at no cost in time.

**Test.** `ResolutionFirstTest` shows both calls side by side. It also holds three rules that no test held. Each was taken out, and its test failed:

- A stalled call's `via` is settled again when it is let go.
- A client's promise that is passed and resolved in one request names itself in `via`.
- A copy in transit keeps only its first answer. A repair after a loss can bring a second.
