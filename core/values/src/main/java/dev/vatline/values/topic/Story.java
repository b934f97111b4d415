package dev.vatline.values.topic;

import dev.vatline.api.Cursor;
import dev.vatline.base.Names;
import dev.vatline.values.PlainValues;
import dev.vatline.values.service.LaneMessages;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Requester;
import dev.vatline.wire.TopicEntry;
import dev.vatline.wire.TurnNote;
import dev.vatline.wire.Value;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A page of the turns that were recorded under one key. Earlier pages have earlier milliseconds, and {@link #turnsOf} orders each.
 *
 * @param rest present if there are more
 * @param mayLackTurns whether a kernel has been abandoned, with any turns that it had filed or had yet to file
 */
public record Story(Batch entries, Optional<Cursor> rest, boolean mayLackTurns) {
    /** The program of a service's vat. */
    private static final String SERVICE = "*service";

    /** How a turn ended. */
    public enum Ending {
        RETURNED,
        /** It returned a promise, which is decided later. */
        WENT_ON,
        /** It was undone. */
        FAILED
    }

    /**
     * One turn, in plain data.
     *
     * @param depth how many turns led to it from the recorded method's
     * @param arguments null if they were too large to keep
     * @param result the value, or the failure's text. If it went on, that is of the later ending, or else the promise's name.
     * @param laterEnding what came of it after it went on, if that is known
     * @param version the SHA-256 of the program's jar
     */
    public record Turn(
            String time,
            int depth,
            String vat,
            String method,
            boolean isStep,
            @Nullable List<?> arguments,
            Ending ending,
            @Nullable Object result,
            @Nullable Ending laterEnding,
            @Nullable String holder,
            @Nullable String requestKey,
            boolean isDirect,
            String program,
            String version) {}

    /** Names a turn. A restored cluster can give an entry's name again, but only later. */
    private record Ran(long timeMillis, long name) {}

    public List<Turn> turns() {
        return turnsOf(List.of(this));
    }

    /** Oldest first, and as their programs wrote them. */
    public static List<Turn> turnsOf(List<Story> pages) {
        List<TopicEntry> turns = new ArrayList<>();
        Map<Ran, TurnNote> outcomes = new HashMap<>();
        pages.stream().flatMap(page -> page.entries.list().stream()).forEach(entry -> {
            TurnNote note = TurnNote.decode(entry.item());
            note.outcomeOf()
                    .ifPresentOrElse(
                            turn -> outcomes.put(new Ran(entry.timeMillis(), turn), note), () -> turns.add(entry));
        });
        return TurnOrder.sorted(turns).stream()
                .flatMap(turn -> turnsIn(
                        turn, outcomes.get(new Ran(turn.timeMillis(), turn.id().name()))))
                .toList();
    }

    private static Stream<Turn> turnsIn(TopicEntry entry, @Nullable TurnNote later) {
        TurnNote note = TurnNote.decode(entry.item());
        if (isMakingALane(note)) {
            return Stream.empty();
        }
        List<Value> messages = note.isMessageWhole() ? LaneMessages.asWritten(note.message()) : List.of(note.message());
        return messages.stream().map(message -> turnOf(entry, note, message, later));
    }

    /** A caller's own method of that name would have gone on. */
    private static boolean isMakingALane(TurnNote note) {
        return note.program().equals(SERVICE)
                && PlainValues.label(note.message().bytes()).equals("lane")
                && endingOf(note.outcome()) == Ending.RETURNED;
    }

    private static Turn turnOf(TopicEntry entry, TurnNote note, Value message, @Nullable TurnNote later) {
        Requester requester = Objects.requireNonNull(entry.requester());
        return new Turn(
                Instant.ofEpochMilli(entry.timeMillis()).toString(),
                TurnOrder.depthOf(entry),
                entry.vat(),
                PlainValues.label(message.bytes()),
                note.isStep(),
                note.isMessageWhole() ? argumentsOf(message) : null,
                endingOf(note.outcome()),
                resultOf((later == null ? note : later).outcome()),
                later == null ? null : endingOf(later.outcome()),
                requester.holder().isEmpty() ? null : requester.holder(),
                requester.key(),
                requester.isDirect(),
                note.program(),
                note.version());
    }

    /** They follow the method's name, which is the first text. */
    private static List<?> argumentsOf(Value message) {
        List<?> parts = (List<?>) Objects.requireNonNull(PlainValues.of(message));
        return parts.stream()
                .dropWhile(part -> !(part instanceof String))
                .skip(1)
                .toList();
    }

    private static Ending endingOf(@Nullable Outcome outcome) {
        return switch (outcome) {
            case Outcome.Failure _ -> Ending.FAILED;
            case Outcome.Reference(long name) when Names.isPromise(name) -> Ending.WENT_ON;
            case null, default -> Ending.RETURNED;
        };
    }

    private static @Nullable Object resultOf(@Nullable Outcome outcome) {
        return switch (outcome) {
            case null -> "(too large to keep)";
            case Outcome.Failure failure -> failure.type() + ": " + failure.message();
            case Outcome.Reference(long name) -> Names.show(name);
            case Outcome.Data(Value value) -> PlainValues.of(value);
        };
    }
}
