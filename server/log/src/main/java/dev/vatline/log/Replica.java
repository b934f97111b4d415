package dev.vatline.log;

import dev.vatline.base.MalformedException;
import dev.vatline.base.Rows;
import dev.vatline.log.raft.HardState;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.log.raft.Peers;
import dev.vatline.log.raft.Raft;
import dev.vatline.log.rejoin.DesiredMembers;
import dev.vatline.log.store.View;
import dev.vatline.platform.Loop;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One member's copy of a group's log and rows. It belongs to one loop, and every method must be called there. Members
 * and groups are numbers that are not negative.
 */
public interface Replica {
    int NOBODY = Raft.NOBODY;

    /** For a group that can no longer say what became of it. */
    int ANY_TERM = Integer.MAX_VALUE;

    /**
     * Who a replica is.
     *
     * @param founders the group's first members, the same on every replica for ever. The first wins the first election.
     *     A replica that is not among them starts empty and waits to be added.
     * @param seed must differ at each start
     */
    record Identity(int group, int self, List<Integer> founders, long seed) {}

    /** Carries packets to the same group's replica on another member. It may lose, repeat or reorder them. */
    interface Transport {
        void send(int member, byte[] packet);

        /** Asks for a sign of life from a member whose packet is so late. If none comes, {@code ifSilent} may run. It is only a hint. */
        default void probe(int member, long lateNanos, Runnable ifSilent) {}

        /** For the small packets of an election, which should not wait behind entries. */
        default void sendUrgent(int member, byte[] packet) {
            send(member, packet);
        }

        /** For a follower's acknowledgments, which may wait a moment for other packets to the same node. */
        default void acknowledge(int member, byte[] packet) {
            send(member, packet);
        }

        /** For the parts of a snapshot, behind which nothing else should wait. */
        default void sendBulk(int member, byte[] packet) {
            send(member, packet);
        }

        default Peers.BulkWay bulkWay(int member) {
            return Peers.BulkWay.CLEAR;
        }

        /** Whether a member's process does not answer, though its machine still takes packets for it. It is only a hint. */
        default boolean isPaused(int member) {
            return false;
        }

        /** Whether any node of a member's region has just been heard. It is only a hint. */
        default boolean isRegionHeard(int member) {
            return true;
        }
    }

    /** Is called on the loop, and never from within a call to {@link Leadership} or its rows. */
    interface Listener {
        void lead(Leadership leadership);

        /** The last {@link Leadership} has ended, and its rows must not be used again. */
        void deposed();

        /** Who this replica believes leads: a member, itself included, or {@link #NOBODY}. */
        void leaderChanged(int leader, int term);

        /** The batch of a packet that the leader {@linkplain Leadership#delegate delegated} here has committed. */
        default void release(int leader, byte[] packet) {}

        /** Gets the rows at a {@linkplain Leadership#markCut mark} that has committed, perhaps not for the first time. It must close them. */
        default void cut(long cut, View rows) {
            rows.close();
        }
    }

    /** Returns at once, and reads the disk away from the loop. */
    static Replica open(
            Identity identity, Loop loop, Storage storage, Transport transport, Listener listener, LogTuning tuning) {
        return open(identity, loop, storage, transport, listener, tuning, () -> false);
    }

    /** As the other, but while a condition holds it keeps its log for a reader that has yet to find it. */
    static Replica open(
            Identity identity,
            Loop loop,
            Storage storage,
            Transport transport,
            Listener listener,
            LogTuning tuning,
            BooleanSupplier expectsReader) {
        Peers peers = new Peers() {
            @Override
            public void send(int member, Message message) {
                if (message instanceof Message.Election) {
                    transport.sendUrgent(member, Packets.encode(message));
                } else if (message instanceof Message.Appended) {
                    transport.acknowledge(member, Packets.encode(message));
                } else if (message instanceof Message.SnapshotPart) {
                    transport.sendBulk(member, Packets.encode(message));
                } else {
                    transport.send(member, Packets.encode(message));
                }
            }

            @Override
            public BulkWay bulkWay(int member) {
                return transport.bulkWay(member);
            }

            @Override
            public void probe(int member, long lateNanos, Runnable ifSilent) {
                transport.probe(member, lateNanos, ifSilent);
            }

            @Override
            public boolean isPaused(int member) {
                return transport.isPaused(member);
            }

            @Override
            public boolean isRegionHeard(int member) {
                return transport.isRegionHeard(member);
            }
        };
        RandomGenerator random = new SplittableRandom(identity.seed());
        return new OpenReplica(
                new ReplicaContext(identity, peers, listener, tuning, new DesiredMembers(), expectsReader, random),
                loop,
                storage);
    }

    /**
     * Takes a packet from a peer.
     *
     * @throws MalformedException and nothing has changed
     */
    void receive(int member, byte[] packet);

    /** Says that a member's connection was closed or refused. If that member led, an election starts sooner. */
    void connectionLost(int member);

    /**
     * Says that a member is alive, though its packets are late. Its silence is counted from now. The caller must limit
     * how long it goes on saying so, or a member that is stuck is never replaced.
     */
    void excuse(int member);

    int leader();

    int term();

    ReplicaStatus status();

    /** What its disk has, for an {@link dev.vatline.log.rejoin.OverrideQuorum}. Empty while it is reading that. */
    Optional<Message.Answer> contents();

    /** Shows a reader the rows that it has now, which may be behind or uncommitted. It does nothing until it is past the gate. */
    void peek(Consumer<Rows> reader);

    /** Shows a reader its committed entries. It does nothing until it is past the gate. */
    void tail(Consumer<LogTail> reader);

    /** What its node asks of it. It acts on a change at its next tick. */
    DesiredMembers wishes();

    /**
     * States whether the members that this replica was given are recent enough to include any that have history. Until they
     * are, a replica that finds none stays at the gate. They are, unless this says otherwise. It comes after the others.
     */
    void setMayFound(boolean mayFound);

    /**
     * Prepares to stop: hands leadership to the fittest follower, and seeks it no more. Runs {@code
     * then} once another leads, or at once if nobody can take over, or after a second.
     */
    void handOver(Runnable then);

    /** If it leads, ends that leadership and stands for the next term at once. It must not be called from a listener. */
    void standAgain();

    /**
     * Goes on to a term that is {@linkplain #isOverrideBetween an override away} from its own and from this one, which ends
     * any leadership. It must not be called from a listener.
     */
    void skipTerms(int after);

    /** Whether only an override can have come between two terms of a group. */
    static boolean isOverrideBetween(int earlier, int later) {
        return HardState.isOverrideBetween(earlier, later);
    }

    /**
     * Stops waiting at the gate, and goes on with what the members that answer still have. <b>Commits are lost</b> if
     * they were only on the members that do not answer and on a disk that has lost them.
     *
     * @return whether there was anything to override
     */
    boolean overrideGate();

    /** Ends any leadership, and runs {@code then} once the files are closed. */
    void close(Runnable then);

    /**
     * Closes, and deletes the files of a replica that is no longer a member. It sets them aside instead if they may be the only copy
     * of commits that an override gave up.
     *
     * @param groupTerm in which the group has served without it, or {@link #ANY_TERM}
     */
    void destroy(int groupTerm, Runnable then);
}
