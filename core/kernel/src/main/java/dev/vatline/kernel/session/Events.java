package dev.vatline.kernel.session;

import dev.vatline.base.Names;
import dev.vatline.kernel.order.CLists;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.UnseenResults;
import dev.vatline.kernel.store.Queues;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.session.Event;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;

/** What a client has yet to hear, and the references that it holds because of what it has heard. */
public final class Events {
    static final int WINDOW_EVENTS = 8192;
    private static final int WINDOW_BYTES = 8 << 20;
    private static final int STEP_ENTRIES = 64;

    /** No incarnation has this epoch. */
    private static final long NO_KEEPER = 0;

    final LaneQuestions lanes;

    private final long windowBytes;
    private final CLists clists;
    private final UnseenResults unseen;
    private final Queues<Event> events;
    private final Set<Long> sessionsWithNews = new LinkedHashSet<>();

    public Events(Store store, CLists clists, UnseenResults unseen, LaneQuestions lanes, long hardBytes) {
        // Calls that others send to a client must not take it past the cap.
        windowBytes = Math.min(WINDOW_BYTES, Math.ceilDiv(hardBytes, 2));
        this.clists = clists;
        this.unseen = unseen;
        this.lanes = lanes;
        events = new Queues<>(store.table(Space.EVENTS, Event::write, Event::read));
    }

    boolean hasRoom(Session session) {
        return session.events.length() < WINDOW_EVENTS && session.eventBytes < windowBytes;
    }

    void add(Session session, Event event) {
        if (session.hasIncarnation) {
            events.push(session.id, session.events, event);
            session.eventBytes += event.sizeBytes();
            noteNews(session.id);
        }
    }

    /** Adds an event that gives the client references, and then tells it of each settled promise among them. */
    void give(Session session, long[] references, IntFunction<Event> withFollowing) {
        List<Event> following = new ArrayList<>();
        Set<Long> seen = new HashSet<>();
        for (Deque<long[]> pending = new ArrayDeque<>(List.of(references)); !pending.isEmpty(); ) {
            for (long name : pending.poll()) {
                Entry entry = keep(session, name);
                Outcome outcome = entry.outcome();
                if (outcome != null && seen.add(name)) {
                    following.add(new Event.Told(name, outcome, 0, entry.isThroughOthers()));
                    pending.add(outcome.references());
                }
            }
        }
        add(session, withFollowing.apply(following.size()));
        following.forEach(event -> add(session, event));
    }

    Event get(Session session, long number) {
        return events.get(session.id, number - 1);
    }

    void acknowledge(Session session, long number) {
        while (session.events.head() < Math.min(number, session.events.tail())) {
            session.eventBytes -= events.pop(session.id, session.events).sizeBytes();
        }
    }

    /** How many times this incarnation holds a name. */
    long kept(Session session, long name) {
        Entry entry = clists.peek(session.id, name);
        return entry != null && entry.keeper == session.epoch ? entry.kept : 0;
    }

    Entry keep(Session session, long name) {
        Entry entry = clists.use(session.id, name);
        if (entry.kept == 0) {
            clists.mention(session.id, name);
        }
        entry.kept = entry.keeper == session.epoch ? entry.kept + 1 : 1;
        entry.keeper = session.epoch;
        session.keptNames += entry.kept == 1 ? 1 : 0;
        return entry;
    }

    void release(Session session, Act.Release release) {
        long kept = kept(session, release.name());
        if (kept == 0) {
            return;
        }
        Entry entry = clists.use(session.id, release.name());
        if (!release.isUnseen()) {
            unseen.see(entry);
        }
        if (release.times() < kept) {
            entry.kept -= release.times();
        } else {
            letGo(session, release.name(), true);
            session.keptNames--;
        }
    }

    /** Whether to tell the client now of a promise that has settled. A request for a lane goes if it was kept only for its calls. */
    boolean mayTell(Session session, long promise) {
        if (kept(session, promise) > 0) {
            return lanes.takeTurn(session.id, promise);
        } else if (lanes.has(session.id, promise)) {
            letGo(session, promise, false);
        }
        return false;
    }

    /** Releases some of what earlier incarnations kept. */
    void sweep(Session session) {
        long[] names = clists.names(session.id, session.sweepFrom, STEP_ENTRIES);
        for (long name : names) {
            if (kept(session, name) == 0 && Objects.requireNonNull(clists.peek(session.id, name)).kept > 0) {
                letGo(session, name, false);
            }
        }
        session.sweepFrom = names.length < STEP_ENTRIES ? Names.NONE : names[names.length - 1] + 1;
    }

    void noteNews(long session) {
        sessionsWithNews.add(session);
    }

    /** The sessions whose clients may have something to hear. The caller clears it. */
    Set<Long> sessionsWithNews() {
        return sessionsWithNews;
    }

    /**
     * A failed call can be retried only if no process has seen its failure, and no key keeps that for a later one.
     *
     * @param isReleased false if the client ended instead, and so may have seen whatever it was told
     */
    private void letGo(Session session, long name, boolean isReleased) {
        Entry entry = Objects.requireNonNull(clists.edit(session.id, name));
        if (entry.isCalledUnresolved() && lanes.has(session.id, name)) {
            entry.keeper = NO_KEEPER;
            return;
        }
        lanes.remove(session.id, name);
        if (isReleased) {
            unseen.letGo(session.id, entry, !entry.hasSeveralMentions());
        } else {
            unseen.holderEnded(entry, !entry.hasSeveralMentions());
        }
        entry.kept = 0;
        clists.unmention(session.id, name);
    }
}
