package dev.vatline.log;

import dev.vatline.log.raft.Peers;
import dev.vatline.log.rejoin.DesiredMembers;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** What stays the same for as long as a replica is open. */
record ReplicaContext(
        Replica.Identity identity,
        Peers peers,
        Replica.Listener listener,
        LogTuning tuning,
        DesiredMembers wishes,
        BooleanSupplier expectsReader,
        RandomGenerator random) {

    int self() {
        return identity.self();
    }
}
