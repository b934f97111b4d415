# When the driver seals a batch

**The problem.** A lone call should commit at once. Under load, commits should be few and large. And memory must stay bounded when
the log falls behind.

The driver hands packets to the kernel as they are read, and takes one step when the loop has read all its sockets. So a batch is
whatever arrived during the last one, and needs no setting. The open question was whether to wait any longer than that.

`./vatline bench calls --kernels 2 --replicas 3`, all processes on four cores, two runs each. Other work kept the machine at a load
of about 55, so only large differences mean anything.

| Rule | Calls a second, 4,096 in flight | p50, one in flight |
|---|---|---|
| At most one batch a millisecond | 62,000 and 59,000 | 1.9 and 2.5 ms |
| Seal at every step | 68,100 and 71,200 | 2.3 and 3.2 ms |
| **Seal at every step, but once two batches are committing, at most one a millisecond** | 70,900 and 68,100 | 2.5 and 2.2 ms |

The fixed wait cost about 13%. The other two cannot be told apart here. The third is kept because it bounds the batches that wait on
a slow disk or a distant follower, but no gain from that has been measured. It is now the rule for a quiet kernel only:
a busy one [waits longer](../measurements/throughput.md#when-a-busy-kernel-seals).

## A log that falls behind

The kernel does no work while its log is backlogged, but input still arrives. Past 16 MiB unsealed, links' packets are dropped, since
they are sent again. Clients' packets cannot be dropped. At first their connections were closed, which would have each client send
its whole window again just when the node is slowest. Now the node stops reading those sockets. It then cannot read their pings
either, so it sends pongs unasked.

## A wrong guess

The driver asked for another step whenever the kernel had more work, even while it was waiting to seal. When kernels began to stop
at a full batch, that was a busy loop for up to a millisecond. The simulator found it as time standing still. A kernel with more work
is now sealed at once.

## The rule in the end

A quiet kernel seals at once. After a large batch, `Gathering` has the next wait for that one to commit, for 5 ms at most. A busy kernel whose packets go far
also keeps a `Cadence`: 2.5 ms between batches at 10,000 turns a second, and at most an eighth of their round trip.
