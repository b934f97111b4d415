package dev.vatline.log;

import dev.vatline.log.raft.Peers;
import dev.vatline.log.raft.Wishes;
import java.util.random.RandomGenerator;

/** What stays the same for as long as a replica is open. */
record Context(
        Replica.Identity identity,
        Peers peers,
        Replica.Listener listener,
        LogTuning tuning,
        Wishes wishes,
        RandomGenerator random) {

    int self() {
        return identity.self();
    }
}
