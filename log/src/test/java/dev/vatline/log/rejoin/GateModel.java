package dev.vatline.log.rejoin;

import static dev.vatline.log.rejoin.ModelState.REPLICAS;

import dev.vatline.log.rejoin.ModelState.Copy;
import dev.vatline.log.rejoin.ModelState.Decision;
import dev.vatline.log.rejoin.ModelState.Entry;
import dev.vatline.log.rejoin.ModelState.Seats;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Searches the histories of one group on four nodes for a lost commit, or two leaders of a term. Each vote, copy and
 * change of members is a step of its own, and followers can commit what their leader has not synced. Any replica may be silent,
 * since a step needs only those that it names. One disk may go back, or one node run on another machine and return.
 * Besides, the keepers may lose their permits.
 *
 * <p>A gate hears all its answers at once. There are no shared votes, and no damaged or deleted copies.
 */
final class GateModel {
    enum Rule {
        VOTER_ASKS_KEEPERS,
        RESERVE_ASKS_KEEPERS,
        RESERVE_IS_NO_LEARNER,
        FORMER_RESERVE_COUNTS,
        ONE_PERMIT,
        NEW_LIST_AFTER_LOSS
    }

    enum Start {
        THREE_VOTERS(new Seats(1, 7, 0, 0, 0)),
        ONE_IN_RESERVE(new Seats(1, 3, 0, 4, 1)),
        MOVING(new Seats(1, 7, 8, 0, 0));

        @SuppressWarnings("ImmutableEnumChecker")
        private final Seats seats;

        Start(Seats seats) {
            this.seats = seats;
        }
    }

    private static final int NOBODY = -1;

    /** Above the rank of any entry. */
    private static final int RANKS = 10_000;

    private final Set<Rule> rules;
    private final Set<Long> seen = new HashSet<>();
    private final List<ModelState> open = new ArrayList<>();
    private String loss = "";
    private int silent;
    /** Whether nobody stands or proposes at this step. */
    private boolean isPatient;

    GateModel(Set<Rule> rules) {
        this.rules = rules;
    }

    /** Tries every history within these bounds. Returns one that goes wrong, or nothing. */
    String search(Start start, int proposals, int elections, int starts) {
        add(first(start, proposals, elections, starts));
        while (loss.isEmpty() && !open.isEmpty()) {
            ModelState state = open.removeLast();
            for (int a = 0; a < REPLICAS; a++) {
                stop(state, a);
                act(state, a);
            }
            loseThePermits(state);
        }
        return loss;
    }

    /** Tries one longer history. Some replicas are silent for a stretch, so that the rest get far without them. */
    String walk(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        ModelState state = first(Start.values()[random.nextInt(Start.values().length)], 6, 4, 4);
        for (int step = 0; step < 120 && loss.isEmpty(); step++) {
            open.clear();
            seen.clear();
            seen.add(state.hash());
            if (random.nextInt(25) == 0) {
                stop(state, state.leftBehind == null ? random.nextInt(REPLICAS) : state.twin);
            } else if (random.nextInt(15) == 0) {
                loseThePermits(state);
            } else {
                isPatient = random.nextInt(4) > 0;
                for (int a = 0; a < REPLICAS; a++) {
                    act(state, a);
                }
            }
            state = open.isEmpty() ? state : open.get(random.nextInt(open.size()));
            if (random.nextInt(12) == 0) {
                silent = (1 << random.nextInt(REPLICAS)) | (1 << random.nextInt(3 * REPLICAS));
            }
        }
        return loss;
    }

    private static ModelState first(Start start, int proposals, int elections, int starts) {
        ModelState first = new ModelState();
        first.committed = Entry.first(start.seats);
        for (int a = 0; a < REPLICAS; a++) {
            first.copies[a] = new Copy();
            first.copies[a].log = first.committed;
        }
        first.copies[0].leads = true;
        first.proposalsLeft = proposals;
        first.electionsLeft = elections;
        first.startsLeft = starts;
        return first;
    }

    private void act(ModelState state, int a) {
        if (has(silent, a)) {
            return;
        }
        if (state.copies[a].isAtGate) {
            passGate(state, a);
            if (!isPatient) {
                decide(state, a, state.copies[a].log.seats(), NOBODY);
                decide(state, a, state.copies[a].settled(), NOBODY);
            }
        } else if (state.copies[a].leads) {
            lead(state, a);
        } else {
            stand(state, a);
            collectVotes(state, a);
        }
    }

    int states() {
        return seen.size();
    }

    private void add(ModelState state) {
        if (state.isBroken) {
            loss = state.history();
        } else if (seen.add(state.hash())) {
            open.add(state);
        }
    }

    /** Losing the last decision is the worst that an override can do. What the keepers have already said may still arrive. */
    private void loseThePermits(ModelState state) {
        if (state.lastDecided != 0) {
            ModelState next = state.after(REPLICAS, "loses the permits");
            next.lastDecided = 0;
            next.register += rules.contains(Rule.NEW_LIST_AFTER_LOSS) ? 1 : 0;
            add(next);
        }
    }

    private void decide(ModelState state, int a, Seats seats, int holder) {
        boolean isOpen = state.lastDecided < seats.since() || !rules.contains(Rule.ONE_PERMIT);
        if (seats.reserve() != 0 && seats.since() / RANKS == state.register && isOpen) {
            ModelState next = state.after(a, holder == a ? "gets a permit" : "cancels the reserve");
            next.lastDecided = seats.since();
            next.permits = new HashSet<>(state.permits);
            next.permits.add(new Decision(seats.since(), holder));
            add(next);
        }
    }

    private void stop(ModelState state, int a) {
        if (state.leftBehind != null && state.twin == a) {
            ModelState next = state.after(a, "returns to its first machine");
            next.copies[a] = state.leftBehind;
            next.leftBehind = null;
            add(next);
        } else if (state.startsLeft > 0) {
            add(restarted(state, a, "restarts"));
            if (state.mayForget) {
                forget(state, a);
            }
        }
    }

    private void forget(ModelState state, int a) {
        ModelState moved = restarted(state, a, "starts on another machine");
        moved.leftBehind = restarted(state, a, "").copies[a];
        moved.twin = a;
        moved.mayForget = false;
        add(moved);
        for (int index = 1; index <= state.copies[a].synced; index++) {
            ModelState next = restarted(state, a, "gets an old disk");
            Copy own = next.copies[a];
            own.log = own.log.at(index);
            own.synced = index;
            own.commit = own.log.settled();
            own.term = own.log.term();
            next.mayForget = false;
            add(next);
        }
    }

    private static ModelState restarted(ModelState state, int a, String how) {
        ModelState next = state.after(a, how);
        next.startsLeft--;
        Copy own = next.copies[a];
        own.log = own.log.at(own.synced);
        own.commit = Math.min(own.commit, own.synced);
        own.isAtGate = true;
        own.floor = 0;

        own.resign();
        return next;
    }

    private void passGate(ModelState state, int a) {
        for (int heard = 0; heard < 1 << REPLICAS; heard++) {
            if (has(heard, a) && heard != 1 << a && (heard & silent) == 0) {
                passGate(state.after(a, "passes the gate"), a, heard);
            }
        }
    }

    private void passGate(ModelState next, int a, int heard) {
        Copy own = next.copies[a];
        Copy best = own;
        int commit = 0;
        int floor = 0;
        for (int b = 0; b < REPLICAS; b++) {
            Copy other = next.copies[b];
            if (has(heard, b)) {
                other.synced = other.log.index();
                best = other.log.rank() > best.log.rank() ? other : best;
                commit = Math.max(commit, other.commit);
                floor = Math.max(
                        floor, (has(other.log.seats().voters(), b) ? other.log : other.log.at(other.commit)).rank());
                own.term = Math.max(own.term, other.term);
            }
        }
        Seats seats = best.log.seats();
        int required = seats.voters() | seats.learners() | calledReserve(next, seats);
        if (commit < seats.index()) {
            required |= best.settled().voters();
            required |= rules.contains(Rule.FORMER_RESERVE_COUNTS) ? calledReserve(next, best.settled()) : 0;
        }
        if ((required & ~heard) == 0 || isIdleReserve(next, a, heard, seats)) {
            own.isAtGate = false;
            own.hasVoted = true;
            own.floor = floor;
            add(next);
        }
    }

    private int calledReserve(ModelState state, Seats seats) {
        return rules.contains(Rule.VOTER_ASKS_KEEPERS) && !hasPermit(state, NOBODY, seats) ? seats.reserve() : 0;
    }

    private boolean isIdleReserve(ModelState state, int a, int heard, Seats best) {
        if (!has(best.reserve(), a) || (best.learners() != 0 && rules.contains(Rule.RESERVE_IS_NO_LEARNER))) {
            return false;
        }
        for (int b = 0; b < REPLICAS; b++) {
            Copy voter = state.copies[b];
            if (has(heard & best.voters(), b)
                    && !voter.isAtGate
                    && voter.log.seats().equals(best)
                    && voter.commit >= best.index()
                    && (hasPermit(state, b, best) || !rules.contains(Rule.RESERVE_ASKS_KEEPERS))) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasPermit(ModelState state, int holder, Seats seats) {
        return state.permits.contains(new Decision(seats.since(), holder));
    }

    private void stand(ModelState state, int a) {
        Seats seats = state.copies[a].log.seats();
        if (isPatient
                || state.electionsLeft == 0
                || !has(seats.voters(), a)
                || state.copies[a].log.rank() < state.copies[a].floor) {
            return;
        }
        decide(state, a, seats, a);
        ModelState next = state.after(a, "stands");
        Copy own = next.copies[a];
        next.electionsLeft--;
        own.learn(own.term + 1);
        own.hasVoted = true;
        own.supporters = 1 << a;
        own.canvassed = seats.voters() | (hasPermit(state, a, seats) ? seats.reserve() : 0);
        add(next);
    }

    private void collectVotes(ModelState state, int a) {
        Copy own = state.copies[a];
        for (int b = 0; b < REPLICAS; b++) {
            Copy voter = state.copies[b];
            if (has(own.canvassed & ~own.supporters & ~silent, b)
                    && !voter.isAtGate
                    && (voter.term < own.term || (voter.term == own.term && !voter.hasVoted))
                    && own.log.rank() >= Math.max(voter.log.rank(), voter.floor)) {
                ModelState next = state.after(b, "votes");
                next.copies[b].learn(own.term);
                next.copies[b].hasVoted = true;
                next.copies[a].supporters |= 1 << b;
                tally(next, next.copies[a]);
                add(next);
            }
        }
    }

    private static void tally(ModelState next, Copy own) {
        Seats seats = own.log.seats();
        Seats electing = seats.isMajority(own.supporters) ? seats : seats.withReserveVoting(own.log.index() + 2);
        if (electing.isMajority(own.supporters)) {
            next.isBroken = has(next.wonTerms, own.term)
                    || (own.term > next.committed.term() && !own.log.holds(next.committed));
            next.wonTerms |= 1 << own.term;
            own.resign();
            own.leads = true;
            own.log = own.log.plus(own.term, seats, own.commit);
            own.log = electing.equals(seats) ? own.log : own.log.plus(own.term, electing, own.commit);
        }
    }

    private void lead(ModelState state, int a) {
        Copy own = state.copies[a];
        Seats seats = own.log.seats();
        for (int b = 0; b < REPLICAS; b++) {
            if (has((seats.voters() | seats.learners() | seats.reserve()) & ~silent, b)
                    && !state.copies[b].isAtGate
                    && state.copies[b].term <= own.term) {
                add(synced(state.after(b, "syncs"), a, b));
            }
        }
        if (isPatient || state.proposalsLeft == 0) {
            return;
        }
        propose(state, a, "appends", seats);
        if (own.commit >= seats.index() && own.log.at(own.commit).term() == own.term) {
            for (int b = 0; b < REPLICAS; b++) {
                if (b != a) {
                    changeMember(state, a, 1 << b);
                }
            }
        }
    }

    private void changeMember(ModelState state, int a, int member) {
        Seats now = state.copies[a].log.seats();
        int at = state.copies[a].log.index() + 1;
        int voters = Integer.bitCount(now.voters());
        if ((now.voters() & member) == 0) {
            int reserve = now.reserve() & member;
            propose(
                    state,
                    a,
                    "adds or drops a learner",
                    new Seats(at, now.voters(), now.learners() ^ member, reserve, reserve == 0 ? 0 : now.since()));
        } else if (voters > 2) {
            propose(state, a, "removes a voter", new Seats(at, now.voters() ^ member, now.learners(), 0, 0));
            if (voters == 3 && now.learners() == 0) {
                int since = state.register * RANKS + state.copies[a].log.rank() + 1;
                propose(state, a, "puts a voter in reserve", new Seats(at, now.voters() ^ member, 0, member, since));
            }
        }
        if ((now.reserve() & member) != 0) {
            propose(state, a, "drops the reserve", new Seats(at, now.voters(), now.learners(), 0, 0));
        }
        if ((now.learners() & member) != 0) {
            propose(state, a, "promotes", new Seats(at, now.voters() | member, now.learners() ^ member, 0, 0));
        }
    }

    private void propose(ModelState state, int a, String what, Seats seats) {
        ModelState next = state.after(a, what);
        Copy own = next.copies[a];
        own.log = own.log.plus(own.term, seats, own.commit);
        next.proposalsLeft--;
        add(next);
    }

    private static ModelState synced(ModelState next, int a, int b) {
        Copy leader = next.copies[a];
        Copy copy = next.copies[b];
        copy.learn(leader.term);
        if (b != a) {
            copy.resign();
        }
        copy.log = leader.log;
        copy.synced = leader.log.index();
        copy.commit = Math.max(copy.commit, leader.commit);
        leader.acknowledged = (leader.acknowledged & ~(15 << (4 * b))) | (copy.synced << (4 * b));
        Seats seats = leader.log.seats();
        for (int index = Math.max(leader.commit + 1, seats.index()); index <= leader.log.index(); index++) {
            int holders = 0;
            for (int c = 0; c < REPLICAS; c++) {
                holders |= ((leader.acknowledged >> (4 * c)) & 15) >= index ? 1 << c : 0;
            }
            Entry entry = leader.log.at(index);
            if (entry.term() == leader.term && seats.isMajority(holders)) {
                leader.commit = index;
                next.isBroken |= !entry.holds(next.committed) && !next.committed.holds(entry);
                next.committed = entry.holds(next.committed) ? entry : next.committed;
            }
        }
        return next;
    }

    private static boolean has(int set, int member) {
        return ((set >> member) & 1) != 0;
    }
}
