# A client ends when a reference that it was shown early is lost

**How it shows.** Under `spread`, a client gets a result with a reference before its own kernel has saved it. That kernel loses the batch, and the sender is abandoned before it can send the result again.
The repair breaks the promise, and the client ends with `ClientFailed`: "a promise has settled in two ways". Its open calls fail as unknown.

Found by: `sim --abandon --spread`, once in 460 seeds.

**It is open.** There are two ways out:

| Way | Price |
|---|---|
| Preview no outcome that has references | It deletes the client's count of previewed references. Every such result then takes one more round trip between regions. |
| The client breaks the references that only the preview gave it | It must also fail the waiting requests that use them, and keep the order of the others. |

**Test.** `LostPreviewTest` is expected to fail.
