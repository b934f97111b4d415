# While `abandon` ran, calls by name to surviving vats failed as `Abandoned`

**Found by** an independent test, on real processes.

**How it showed.** A vat survived, but a lost kernel had kept its name. From the map's change until the last repair, a POST to it got `Abandoned` and `NOT_RUN`, and its key gave that answer for good.
Two loaded runs in which all 30 vats survived had 30 and 37 such answers. They also had 12 and 4 payments whose onward lookup failed. In a large cluster that time has been 334 s.
A restarted client could not take up a surviving named session then, and gave up after 30 s.

**Cause.** Calls to a lost kernel fail at once, but its shards go to their heirs only with the last repair. In between, hosts went on asking the lost kernel.
The client searches for its session only after its claim has waited for two seconds, and the claim never waited.

| Option | Verdict |
|---|---|
| Give the failure another type, and do not keep it under the key | Rejected. Vats' own lookups would still fail. |
| Have each request look again every second | Rejected. A lookup could overtake the creation before it. |
| Ask the heir at once, and have it hold the requests | Rejected. Every method of a shard would need the rule, and the heir can be lost too. |
| Have everything wait that hosts send to a shard | Rejected. The repairs use shards themselves, and the order for a half-built vat would reach an heir that never gave it. |
| **One promise for the heir, in each host that is asked** | Chosen. The kernel already keeps calls on a promise in order. |

**Fix.** `AwaitedShards` gives a host a promise for a lost shard's heir, and looks once a second whether the repairs have ended. Requests about the names of vats, services and sessions go to that promise.
It stays in use until the calls on it have been passed on. The table and its steps are new, so this begins with cluster version 7.

**What is left.** A request that had been sent to the lost kernel before `abandon` still fails, since that kernel may have acted on it. Lists, and commands about programs, topics and rounds, fail until the repairs end.
A creation that needs a lost shard's program [now waits](a-creation-needed-a-lost-shards-program.md).

**Elsewhere.** An independent test found that a kernel asked the lost shard once to follow a topic, and then never fed it. That request now waits for the heir too. It has no test of its own.

**Test.** `WaitingForAnHeirTest`.
