package dev.vatline.log.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Replicas numbered from one, and the packets between them. Raft's safety properties are checked after every input. */
final class MemoryGroup {
    record Packet(int from, int to, Message message) {}

    final List<MemoryReplica> replicas;
    final List<Packet> inFlight = new ArrayList<>();
    BiPredicate<Integer, Integer> isReachable = (_, _) -> true;
    Consumer<Packet> onSent = _ -> {};

    private final Map<Integer, LeaderState> leaders = new HashMap<>();

    /** Each entry that any replica has taken for committed, and the term in which that first happened. */
    private final List<Commit> commits = new ArrayList<>();

    private record Commit(LogEntry entry, int term) {}

    MemoryGroup(int founderCount, int replicaCount, RandomGenerator random) {
        List<Integer> founders = IntStream.rangeClosed(1, founderCount).boxed().toList();
        replicas = IntStream.rangeClosed(1, replicaCount)
                .mapToObj(id -> new MemoryReplica(id, founders, (to, message) -> send(id, to, message), random))
                .toList();
    }

    MemoryReplica replica(int id) {
        return replicas.get(id - 1);
    }

    int commits() {
        return commits.size();
    }

    void act(MemoryReplica replica, Runnable input) {
        input.run();
        replica.advance();
        check(replica);
    }

    void deliver(Packet packet) {
        if (isReachable.test(packet.from, packet.to)) {
            MemoryReplica receiver = replica(packet.to);
            act(receiver, () -> receiver.receive(packet.from, packet.message));
        }
    }

    /** Delivers packets in the order that they were sent, until there are none or the condition holds. */
    void deliverUntil(BooleanSupplier isDone) {
        for (int count = 0; !inFlight.isEmpty() && !isDone.getAsBoolean(); count++) {
            require(count < 10_000, "the replicas never fall quiet");
            deliver(inFlight.removeFirst());
        }
    }

    void settle() {
        deliverUntil(() -> false);
    }

    /** Has everybody give up on their leader and one replica stand. It stops at the moment that it wins, if it does. */
    void elect(MemoryReplica candidate) {
        for (int tries = 0; tries < 3 && candidate.raft.leading() == null; tries++) {
            replicas.forEach(replica -> replica.raft.suspectLeader());
            act(candidate, () -> candidate.raft.start(true));
            deliverUntil(() -> candidate.raft.leading() != null);
        }
    }

    void tickAll() {
        replicas.forEach(replica -> act(replica, replica.raft::tick));
        settle();
    }

    private void send(int from, int to, Message message) {
        Packet packet = new Packet(from, to, message);
        if (isReachable.test(from, to)) {
            onSent.accept(packet);
            inFlight.add(packet);
        }
    }

    private void check(MemoryReplica replica) {
        Raft raft = replica.raft;
        Log log = replica.log();
        LeaderState leading = raft.leading();
        long changed = log.members().index();
        require(
                changed <= log.base().index() || log.entry(changed).kind() == LogEntry.Kind.MEMBERS,
                "the members name an entry that is not theirs");
        // A lone voter that crashes before its term is synced has shown that term to nobody.
        if (leading != null && replica.isHardStateSynced()) {
            require(leaders.computeIfAbsent(raft.term(), _ -> leading).equals(leading), "a term has two leaders");
        }
        for (long index = LogPosition.ORIGIN.index() + 1; index <= raft.commitIndex(); index++) {
            int offset = Math.toIntExact(index - LogPosition.ORIGIN.index() - 1);
            if (offset == commits.size()) {
                commits.add(new Commit(log.entry(index), raft.term()));
            }
            require(holds(log, commits.get(offset).entry), "two different entries have committed at one index");
        }
        for (Commit commit : leading == null ? List.<Commit>of() : commits) {
            require(commit.term > raft.term() || holds(log, commit.entry), "a leader lacks a committed entry");
        }
    }

    private static boolean holds(Log log, LogEntry entry) {
        return entry.index() <= log.base().index()
                || (entry.index() <= log.lastIndex() && log.entry(entry.index()).equals(entry));
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new AssertionError(otherwise);
        }
    }
}
