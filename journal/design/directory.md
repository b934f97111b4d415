# The directory is an ordinary durable object

**Problem.** Names must be found from anywhere with no extra round trip, 30,000 vats must be quick to make, and nothing central
may be on a call's path.

Each kernel's host is written in the same model as users' programs, with tables and steps. Names are hashed over the founding
kernels.

**Callers ask their own host.** A client could hash the name and call the shard itself. Going through its own kernel's host costs
one local turn, and no trip. In return clients and vats share the code, neither needs the number of shards, and grants are checked
in one place: every other method of a host refuses any client.

**A lookup is a tail call**, so the calls behind it travel through the shard to the vat. A vat with no placement goes to the
kernel of its own shard, which removes even that hop. In the simulator a lookup and a call behind it take under 85 ms with regions
40 ms apart.

**Creation is answered by the shard.** Passing on the builder's promise would save a hop. But a creator whose constructor threw
could then try again before the shard had freed the name, and be told that the vat exists.

**A constructor's arguments travel as a message.** The kernel makes a vat with a first state that can mention no reference. So the
first object starts unborn, and its constructor is its first turn, where references and promises arrive like any others.

**The directory is authority.** A vat that could look up and end any vat would reach far more than its c-list. A deployed program
reaches its own vats, and the names that it was deployed to reach.

**Measured** on three nodes with three replicas, from one client, while other work kept the machine's load average between 30 and
50 on 32 cores: 30,000 vats in 8.8 s cold and 5.2 s warm, 300,000 in 57 s, and a list of 30,000 in 1.7 s.

A POST can [leave the shard out](crossings.md#hints).

**The shards do not grow with the cluster.** Their kernels move to new nodes like any other, but their number is fixed at the founding. Passing requests on from the old shard to a new one would keep their order, but leave a turn for each
on the old one. Sending them straight there needs a cut-over that keeps each name's order, and moves keys, sessions' claims and steps under way, also during a backup or an `abandon`. Neither is built.
