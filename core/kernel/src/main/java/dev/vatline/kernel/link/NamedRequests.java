package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Hashes;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.NameUse;
import dev.vatline.kernel.turn.Surroundings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Keeps this kernel's requests to its own host in order if they are about one name, though their callers take turns at the gate. A
 * request follows the waiting changes of its name, and a change also follows the waiting reads.
 *
 * <p>Each waits only for earlier positions of the kernel's link to itself, so no ring can form.
 */
public final class NamedRequests {
    /** One more reader counts as a change, which bounds a name's row. */
    private static final int MOST_READERS = 64;

    /** The requests about one name that wait: the last change, and each flow's last read since. */
    private static final class Waiting {
        long change = Position.NONE;
        final Map<Long, Long> reads = new LinkedHashMap<>();

        long[] fenceFor(boolean isChange) {
            long[] fence = Fence.of(change);
            return isChange
                    ? Fence.union(
                            fence, reads.values().stream().mapToLong(it -> it).toArray())
                    : fence;
        }

        void write(Encoder out) {
            out.name(change);
            reads.forEach((flow, position) -> out.name(flow).name(position));
        }

        static Waiting read(Decoder in) {
            Waiting waiting = new Waiting();
            waiting.change = in.name();
            while (in.remaining() > 0) {
                waiting.reads.put(in.name(), in.name());
            }
            return waiting;
        }
    }

    /** What a request follows. That is kept out of its fence, through which another caller's loss would strand it. */
    private record Follower(long flow, long[] after) {
        void write(Encoder out) {
            out.name(flow).names(after);
        }

        static Follower read(Decoder in) {
            return new Follower(in.name(), in.names());
        }
    }

    public Surroundings surroundings = Surroundings.NONE;

    private final RunQueue agenda;
    private final Table<Waiting> byName;
    private final Table<Follower> followers;

    public NamedRequests(Store store, RunQueue agenda) {
        this.agenda = agenda;
        byName = store.table(Space.REQUESTED_NAMES, Waiting::write, Waiting::read);
        followers = store.table(Space.FOLLOWING_REQUESTS, Follower::write, Follower::read);
    }

    /** Whether a request that may change a name has yet to pass the gate. */
    public boolean isChangeWaiting(String name) {
        Waiting waiting = byName.size() == 0 ? null : byName.peek(keyOf(new NameUse(name, true)), 0);
        return waiting != null && waiting.change != Position.NONE;
    }

    /** Finds what a new request must follow. */
    void admit(Envelope request) {
        if (byName.size() == 0) {
            return;
        }
        for (NameUse use : usesOf(request)) {
            Waiting waiting = byName.peek(keyOf(use), 0);
            if (waiting != null) {
                follow(request, waiting.fenceFor(use.isChange()));
            }
        }
    }

    /** Notes that the request which was admitted last must wait. */
    void noteWaiting(Envelope request) {
        for (NameUse use : usesOf(request)) {
            Waiting waiting = byName.editOrAdd(keyOf(use), 0, Waiting::new);
            waiting.reads.put(agenda.flow(), request.position());
            if (use.isChange() || waiting.reads.size() > MOST_READERS) {
                follow(request, waiting.fenceFor(true));
                waiting.reads.clear();
                waiting.change = request.position();
            }
        }
    }

    /** The first position that a request still follows, if any. Once there is none, the work is its own caller's again. */
    long obstacleTo(Envelope request, LongPredicate hasPassed) {
        Follower follower = followers.peek(request.position(), 0);
        if (follower == null) {
            return Position.NONE;
        }
        long[] unpassed = Fence.without(follower.after, hasPassed);
        if (unpassed.length > 0) {
            return unpassed[0];
        }
        followers.remove(request.position(), 0);
        agenda.workFor(follower.flow);
        return Position.NONE;
    }

    /** Forgets a request that has waited, and now passes. */
    void notePassed(Envelope request) {
        if (byName.size() == 0) {
            return;
        }
        for (NameUse use : usesOf(request)) {
            long key = keyOf(use);
            Waiting waiting = byName.edit(key, 0);
            if (waiting != null) {
                waiting.reads.values().remove(request.position());
                waiting.change = waiting.change == request.position() ? Position.NONE : waiting.change;
                if (waiting.change == Position.NONE && waiting.reads.isEmpty()) {
                    byName.remove(key, 0);
                }
            }
        }
    }

    private void follow(Envelope request, long[] fence) {
        long[] earlier = Fence.without(fence, position -> position == request.position());
        if (earlier.length > 0) {
            Follower known = followers.peek(request.position(), 0);
            long[] after = known == null ? earlier : Fence.union(known.after, earlier);
            followers.put(request.position(), 0, new Follower(agenda.flow(), after));
        }
    }

    private List<NameUse> usesOf(Envelope request) {
        return surroundings.namesIn(((Call) request.frame()).steps().first().value());
    }

    /** Two names with one key would only wait for each other. */
    private static long keyOf(NameUse use) {
        return use.name().chars().asLongStream().reduce(0, (hash, letter) -> Hashes.ofName(hash + letter)) >>> 2;
    }
}
