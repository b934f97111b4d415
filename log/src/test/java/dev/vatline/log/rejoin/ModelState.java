package dev.vatline.log.rejoin;

import java.util.Arrays;
import java.util.Set;

/** One state of the {@link GateModel}. Sets of replicas are bit masks. */
final class ModelState implements Cloneable {
    static final int REPLICAS = 4;

    record Decision(int since, int holder) {}

    /** @param since names the entry that took the reserve's vote, and the keepers' list at that time */
    record Seats(int index, int voters, int learners, int reserve, int since) {
        boolean isMajority(int some) {
            return 2 * Integer.bitCount(some & voters) > Integer.bitCount(voters);
        }

        Seats withReserveVoting(int at) {
            return new Seats(at, voters | reserve, learners & ~reserve, 0, 0);
        }
    }

    /** A log, by its last entry. {@code settled} is what its writer knew to have committed. */
    record Entry(Entry previous, int index, int term, Seats seats, int settled, long hash) {
        static Entry first(Seats seats) {
            return new Entry(null, 1, 1, seats, 1, 0);
        }

        Entry plus(int newTerm, Seats next, int commit) {
            long sum = mix(hash, newTerm, commit, next.index, next.voters, next.learners, next.reserve, next.since);
            return new Entry(this, index + 1, newTerm, next, commit, sum);
        }

        Entry at(int wanted) {
            return index <= wanted ? this : previous.at(wanted);
        }

        boolean holds(Entry other) {
            return at(other.index).hash == other.hash;
        }

        int rank() {
            return term * 100 + index;
        }
    }

    static final class Copy implements Cloneable {
        Entry log;
        int synced = 1;
        int commit = 1;
        int term = 1;
        boolean hasVoted = true;
        boolean isAtGate;
        boolean leads;
        int floor;
        int supporters;
        int canvassed;

        /** Four bits for each follower: the index that it has acknowledged. */
        int acknowledged;

        Seats settled() {
            return log.at(commit).seats;
        }

        void learn(int newTerm) {
            if (newTerm > term) {
                term = newTerm;
                hasVoted = false;
                synced = log.index;
                resign();
            }
        }

        void resign() {
            leads = false;
            supporters = 0;
            canvassed = 0;
            acknowledged = 0;
        }

        long hash(long seed) {
            int flags = (hasVoted ? 1 : 0) | (isAtGate ? 2 : 0) | (leads ? 4 : 0);
            return mix(seed ^ log.hash, synced, commit, term, flags, floor, supporters, canvassed, acknowledged);
        }

        @Override
        public Copy clone() {
            try {
                return (Copy) super.clone();
            } catch (CloneNotSupportedException e) {
                throw new AssertionError(e);
            }
        }
    }

    Copy[] copies = new Copy[REPLICAS];
    Entry committed;
    int wonTerms;
    int register;
    int lastDecided;

    /** All that the keepers have ever given. */
    Set<Decision> permits = Set.of();

    int proposalsLeft;
    int electionsLeft;
    int startsLeft;
    boolean mayForget = true;
    /** What stays on a node's first machine while the node runs on another. */
    Copy leftBehind;

    int twin;
    boolean isBroken;
    ModelState parent;
    String step = "";
    int actor;

    ModelState after(int who, String what) {
        try {
            ModelState next = (ModelState) super.clone();
            next.copies = new Copy[REPLICAS];
            Arrays.setAll(next.copies, each -> copies[each].clone());
            next.parent = this;
            next.actor = who;
            next.step = what;
            return next;
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }

    long hash() {
        long hash = mix(
                committed.hash,
                wonTerms,
                register,
                lastDecided,
                permits.hashCode(),
                proposalsLeft,
                electionsLeft,
                startsLeft,
                twin,
                mayForget ? 1 : 0);
        for (Copy copy : copies) {
            hash = copy.hash(hash);
        }
        return leftBehind == null ? hash : leftBehind.hash(hash);
    }

    String history() {
        return parent == null ? "" : parent.history() + actor + " " + step + "; ";
    }

    private static long mix(long seed, int... values) {
        long hash = seed;
        for (int value : values) {
            hash = (hash + value + 1) * 0x9E3779B97F4A7C15L;
            hash ^= hash >>> 29;
        }
        return hash;
    }
}
