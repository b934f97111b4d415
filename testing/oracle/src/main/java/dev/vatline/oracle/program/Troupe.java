package dev.vatline.oracle.program;

import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The actors of one client. A client has no saved state, rows or waits, so this keeps them in memory. */
public final class Troupe {
    private record Wait(Member member, Result.Data message, List<Ref> promises, int needed, long deadlineMillis) {}

    private final Voice client;
    private final Supplier<Ref> exporter;
    private final Map<Ref, Member> members = new LinkedHashMap<>();
    private final Map<Long, Wait> waits = new LinkedHashMap<>();

    /** The exporter makes one of the client's objects, whose calls the client then hands to {@link #deliver}. */
    public Troupe(Voice client, Supplier<Ref> exporter) {
        this.exporter = exporter;
        this.client = client;
    }

    public void add(Ref object, Result.Data state) {
        members.put(object, new Member(object, state));
    }

    public boolean has(Ref object) {
        return members.containsKey(object);
    }

    /** Returns false if there was no such object. */
    public boolean remove(Ref object) {
        return members.remove(object) != null;
    }

    /** Runs the turn for a call. A client cannot undo a turn, so one that is meant to throw does nothing else. */
    public Result deliver(Ref object, Result.Data message) {
        Letter letter = Letter.read(message);
        Member member = members.get(object);
        if (member == null) {
            client.note(new Event.Complained(letter.id() + " came for " + object + ", which was collected"));
            return Moves.NOTHING;
        }
        if (letter.purpose() == Letter.Purpose.THROW) {
            return new Result.Failure(Result.Certainty.THREW, Moves.causeOf(letter.id()));
        }
        return Actor.run(member, message);
    }

    /** Takes the turn of the oldest wait that is due, for the caller to run. */
    public Optional<Runnable> nextDue() {
        for (Map.Entry<Long, Wait> entry : waits.entrySet()) {
            Wait wait = entry.getValue();
            long settled = wait.promises.stream()
                    .filter(ref -> ref.isObject() || client.outcome(ref) != null)
                    .count();
            if (settled >= wait.needed || wait.deadlineMillis <= client.timeMillis()) {
                waits.remove(entry.getKey());
                return Optional.of(() -> deliver(wait.member.self, wait.message));
            }
        }
        return Optional.empty();
    }

    public long nextDeadlineMillis() {
        return waits.values().stream().mapToLong(Wait::deadlineMillis).min().orElse(Event.Awaited.NEVER);
    }

    public boolean isWaiting() {
        return !waits.isEmpty();
    }

    /** The references that the actors keep, some others, and all that is inside what these have settled to. */
    public Set<Ref> kept(Set<Ref> others) {
        Deque<Ref> next = new ArrayDeque<>(others);
        for (Member member : members.values()) {
            next.addAll(member.state.refs());
            member.rows.values().forEach(row -> next.addAll(row.refs()));
        }
        for (Wait wait : waits.values()) {
            next.add(wait.member.self);
            next.addAll(wait.message.refs());
            next.addAll(wait.promises);
        }
        Set<Ref> kept = new LinkedHashSet<>();
        while (!next.isEmpty()) {
            Ref ref = next.remove();
            Result outcome = kept.add(ref) && ref.isPromise() ? client.outcome(ref) : null;
            if (outcome != null) {
                next.addAll(outcome.refs());
            }
        }
        return kept;
    }

    private final class Member implements Stage {
        final Ref self;
        final TreeMap<Integer, Result.Data> rows = new TreeMap<>();
        Result.Data state;

        Member(Ref self, Result.Data state) {
            this.self = self;
            this.state = state;
        }

        @Override
        public Voice voice() {
            return client;
        }

        @Override
        public Ref self() {
            return self;
        }

        @Override
        public Stage makeObject() {
            Member member = new Member(exporter.get(), Moves.NOTHING);
            members.put(member.self, member);
            return member;
        }

        @Override
        public Result.Data state() {
            return state;
        }

        @Override
        public void save(Result.Data newState) {
            state = newState;
        }

        @Override
        public void put(int key, Result.@Nullable Data row) {
            rows.compute(key, (_, _) -> row);
        }

        @Override
        public List<Result.Data> rows(int from, int to, int limit, boolean descending) {
            List<Result.Data> range = List.copyOf(rows.subMap(from, to).values());
            return (descending ? range.reversed() : range).stream().limit(limit).toList();
        }

        @Override
        public long await(Result.Data message, List<Ref> promises, int needed, long deadlineMillis) {
            long id = client.fresh();
            waits.put(id, new Wait(this, message, promises, needed, deadlineMillis));
            return id;
        }

        @Override
        public long awaitCut(Result.Data message, Ref ref) {
            return 0; // A cut ends a client, so it has nothing to wait for or to renew.
        }

        @Override
        public void renew(Ref ref) {}

        @Override
        public void cancel(long wait) {
            waits.remove(wait);
        }
    }
}
