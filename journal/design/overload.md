# Overload: what changed from the first design

The first design had three rules: always read, slow the source and never stop it, and cut at the sender. They stand. Five
details did not survive being worked out.

**Credits are sampled.** The source must hear when a call is delivered, however far it went. One credit a call is one more
packet a call at the target load, where 420 calls a second spread over 600 links. Options:

| Option | Against it |
|---|---|
| A lazy credit for each call | Doubles the packets, since it rarely finds traffic to ride on. |
| Count nothing under a free allowance each second | A trickle behind a promise that never resolves is never noticed. |
| Charge every 16 KiB to the call that crosses the mark | Needs a row for each connection for ever, and a regular pattern can dodge it. |
| Charge 16 KiB to a call with chance size / 16 KiB | The count is an estimate: 1.6% standard error at the soft limit. |

The last needs no state, and a 230-byte call causes a credit once in 70.

**Debt, not deadlines.** Pausing an object for `bytes / rate` would stop it for 12 minutes after one 48 MiB turn at the slowest
pace, even if the connection drained a second later. So it owes bytes, which are paid at the current rate and forgiven when the
connection is no longer crowded.

**A cut breaks the references that it refused, not all of them.** What fail-stop order needs is that no call runs after an
earlier one on the same reference was refused. While a connection is cut, every send on it is refused and breaks its reference.
Breaking the unused ones too would take a sweep of the c-list, and would leave a bank with a million dead accounts to renew
after one flood.

**A broken reference is passed under a new name.** A c-list has one entry for each name. Passing the object's own name with a
"broken" mark would let any vat break another's good reference to it.

**Renewing mends the entry in place.** A second handle to the same object would need a second name, and references would no
longer compare equal. The cost is that renewal is for the whole vat, which is also the unit of order.

Hosts are exempt. A kernel's host looks names up for all its vats and clients, so slowing it for one would slow them all. At first that left a hole: a vat that created vats in a region that was cut off was
credited by its own host, and 3,000 creates put 31 MB in an outbox capped at 1 MB. Now the host's onward call carries the charge.

**A flood below the soft limit still hurt others.** A link is first-in first-out, and sent 8 MiB a round trip. Behind one vat's
62 MiB, another vat's call took 630 ms instead of 80 in the simulator. A second lane for bulk would fix it, since order comes
from fences and not from links, but every position and watermark would need a lane. Instead, while a link that is moving has
more than 6 MiB unacknowledged, its large senders and draining places wait at their source. The bystander is then under 130 ms.

**Batches were bounded in rows only.** Releasing 1 GiB of 16 KiB calls ran a 512 MiB node out of memory in a second, because one
batch could move any number of bytes. A batch now ends after 4 MiB.
