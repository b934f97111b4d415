package dev.vatline.simulator.random;

import dev.vatline.api.Cursor;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.oracle.program.Actor;
import dev.vatline.oracle.program.Stage;
import dev.vatline.oracle.program.Voice;
import dev.vatline.values.References;
import dev.vatline.values.ValueException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An ordinary durable object whose methods run the random program. */
final class Player extends Durable<Cues> implements Performer, Cues {
    private final Table<Integer, Parcel> rows = table();
    private Parcel state;

    Player(String firstState) {
        state = new Parcel(firstState, List.of());
    }

    @Override
    public Promise<Parcel> perform(Parcel message) {
        bugs().mishaps
                .visit(
                        rows,
                        () -> new Player("").rows,
                        List.of(
                                row -> rows.put(0, row),
                                sent -> export(Performer.class, this).hear(sent)));
        TurnVoice voice = new TurnVoice();
        Part part = new Part(voice, this);
        Result.Data letter = voice.unpack(message);
        if (bugs().strike()) {
            Actor.parked(part.self(), letter).forEach(voice::note);
            throw new Bugs.Bug();
        }
        return voice.promiseOf(Actor.run(part, letter));
    }

    @Override
    public void hear(Parcel message) {
        var _ = perform(message);
    }

    @Override
    public void meet(Parcel references) {
        new TurnVoice().unpack(references);
    }

    @Override
    public Promise<Long> time() {
        return Promise.of(now().toEpochMilli());
    }

    @Override
    public Promise<Void> knock() {
        return Promise.done();
    }

    @Override
    public void greet(List<Performer> others) {
        others.forEach(other -> other.meet(new Parcel("", List.of())));
    }

    @Override
    public void wake(Parcel message) {
        if (bugs().misread()) {
            TurnVoice voice = new TurnVoice();
            Actor.parkedAlone(new Part(voice, this).self(), voice.unpack(message))
                    .forEach(voice::note);
            throw Objects.requireNonNull(References.handleOf(export(Performer.class, this)))
                    .scope()
                    .unreadable(ValueException.wrongType("misread"));
        }
        try {
            hear(message);
        } catch (Actor.Tantrum tantrum) {
            throw bugs().areActive() ? tantrum : new Refusal(String.valueOf(tantrum.getMessage()));
        }
    }

    private static Bugs bugs() {
        return Recorder.notesOfThisTurn().recorder().bugs;
    }

    private static final class TurnVoice extends ApiVoice {
        private final List<Event> events = Recorder.notesOfThisTurn().events();

        TurnVoice() {
            super(Recorder.notesOfThisTurn().recorder());
        }

        @Override
        Deferred<Parcel> newPromise() {
            return Durable.newPromise();
        }

        @Override
        Promise<Void> roomFor(Performer reference) {
            return Durable.room(reference);
        }

        @Override
        public long timeMillis() {
            return now().toEpochMilli();
        }

        @Override
        public void note(Event event) {
            events.add(event);
        }
    }

    private record Part(TurnVoice speaker, Player player) implements Stage {
        @Override
        public Voice voice() {
            return speaker;
        }

        @Override
        public Ref self() {
            return speaker.learn(export(Performer.class, player));
        }

        @Override
        public Stage makeObject() {
            return new Part(speaker, new Player(""));
        }

        @Override
        public Result.Data state() {
            return speaker.unpack(player.state);
        }

        @Override
        public void save(Result.Data state) {
            player.state = speaker.pack(state);
        }

        @Override
        public void put(int key, Result.@Nullable Data row) {
            if (row == null) {
                player.rows.remove(key);
            } else {
                player.rows.put(key, speaker.pack(row));
            }
        }

        @Override
        public List<Result.Data> rows(int from, int to, int limit, boolean descending) {
            Cursor range = player.rows.range(from, to);
            return player.rows.read(descending ? range.reversed() : range, limit).rows().stream()
                    .map(row -> speaker.unpack(row.value()))
                    .toList();
        }

        @Override
        public long await(Result.Data message, List<Ref> promises, int needed, long deadlineMillis) {
            Parcel parcel = speaker.pack(message);
            Duration timeout = Duration.ofMillis(deadlineMillis - speaker.timeMillis());
            if (promises.isEmpty()) {
                return player.schedule(timeout, cues -> cues.wake(parcel)).id();
            }
            List<Performer> awaited = promises.stream().map(speaker::callable).toList();
            player.afterSome(needed, awaited, deadlineMillis == Event.Awaited.NEVER ? null : timeout)
                    .wake(parcel);
            return 0;
        }

        @Override
        public long awaitCut(Result.Data message, Ref ref) {
            Parcel parcel = speaker.pack(message);
            return player.whenCut(speaker.callable(ref), cues -> cues.wake(parcel))
                    .id();
        }

        @Override
        public void renew(Ref ref) {
            Durable.renew(speaker.callable(ref));
        }

        @Override
        public void cancel(long wait) {
            new Timer(wait).cancel();
        }
    }
}
