package dev.vatline.node.diagnosis;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.examine.Excerpt;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.metadata.Labels;
import dev.vatline.values.PlainValues;
import dev.vatline.values.ValueException;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What one vat or client session has: its objects, c-list, continuations, timers and waiting mail. */
public record VatContents(
        String name,
        String id,
        boolean isClient,
        String program,
        int kernel,
        Part<SavedObject> objects,
        Part<Reference> references,
        Part<Continuation> continuations,
        Part<Message> messages) {
    public static final int MOST = 10_000;

    static final int VALUE_BYTES = 16 << 10;
    private static final int LISTED_TABLE_ROWS = 5;
    private static final int MOST_ATTEMPTS = 3;

    /** Some of a list. {@code next} is the name that the rest starts at, or null if there is no more. */
    public record Part<T>(List<T> items, @Nullable String next) {}

    /** {@code fields} and rows are as {@link PlainValues} gives them, or {@code {"$omitted_bytes": n}} for a large one. */
    public record SavedObject(
            String object,
            String className,
            long sizeBytes,
            @Nullable Object fields,
            List<TableRow> tableRows,
            boolean hasMoreRows) {}

    /** The key is as {@link TableKeys} shows it. */
    public record TableRow(
            String table, String key, @Nullable Object value) {}

    /** An entry of the c-list. {@code state} is object, resolver, unresolved, resolved or broken. */
    public record Reference(
            String name,
            String state,
            int home,
            long mentions,
            @Nullable Long ageMillis,
            @Nullable Object value,
            @Nullable String cut) {}

    /** A continuation, or with no promises and a deadline, a timer. {@code message} is the step's name and its arguments. */
    public record Continuation(
            String id,
            String object,
            String step,
            @Nullable Object message,
            List<String> promises,
            long missing,
            @Nullable String deadline,
            long ageMillis,
            boolean hasFailed) {}

    /** Mail that it has not read, or a call that its client has not answered. */
    public record Message(String description, @Nullable String result, long sizeBytes, boolean isOpen) {}

    /**
     * What to show.
     *
     * @param from an object, a c-list entry or a continuation to start the lists at, or {@link Names#NONE}
     * @param object the only object to show, with its whole fields and more of its rows, or {@link Names#NONE}
     */
    public record Selection(int limit, long from, long object) {}

    /** {@code vat} is a name, or an id such as {@code #3.17}. */
    public static VatContents of(Probe probe, String vat, Selection selection) {
        if (selection.limit < 1 || selection.limit > MOST) {
            throw new IllegalArgumentException("the limit must be from 1 to " + MOST);
        }
        for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
            Fact.Hosted found = find(probe, vat);
            int kernel = probe.kernelOf(found.id());
            try {
                VatContents contents = of(probe, found, kernel, selection);
                if (!probe.hasLeft(found.id(), kernel)) {
                    return contents;
                }
            } catch (NoSuchElementException missing) {
                if (!probe.hasLeft(found.id(), kernel)) {
                    throw missing;
                }
            }
        }
        throw new IllegalStateException("it is moving, so ask again");
    }

    private static VatContents of(Probe probe, Fact.Hosted found, int kernel, Selection selection) {
        long id = found.id();
        Query mail = Query.of(Range.under(Space.OPEN_CALLS, id), Range.under(Space.INBOXES, id))
                .atMost(selection.limit + 1);
        VatContents contents = new VatContents(
                found.name(),
                Names.show(id),
                found.isSession(),
                found.program(),
                kernel,
                objects(probe, id, selection),
                part(
                        read(probe, Space.ENTRIES, id, selection, Fact.Holding.class),
                        selection,
                        entry -> Names.show(entry.name()),
                        entry -> reference(probe, kernel, entry)),
                part(
                        read(probe, Space.CONTINUATIONS, id, selection, Fact.Continuing.class),
                        selection,
                        step -> Names.show(step.id()),
                        step -> continuation(probe, kernel, step)),
                part(probe.read(kernel, mail, Fact.Resting.class), selection, _ -> "", VatContents::message));
        if (probe.isSilent(kernel)) {
            throw new IllegalStateException("kernel " + kernel + " stopped answering");
        }
        return contents;
    }

    static Fact.Hosted find(Probe probe, String name) {
        if (probe.total(Census::vats) > probe.manyRows()) {
            for (long id : Listings.vatsOf(probe, Listings.firstRoots(probe, name, 1))) {
                Fact.Hosted listed = probe.vat(id);
                if (listed != null && listed.name().equals(name) && !listed.isEnding()) {
                    return listed;
                }
            }
        }
        List<Fact.Hosted> found = new ArrayList<>();
        Map<Integer, Query> named =
                probe.everywhere(Query.of(Range.all(Space.VATS)).named(name));
        Runnable search = () -> probe.find(named, Fact.Hosted.class, (kernel, vat) -> {
            if (vat.name().equals(name) && !vat.isEnding()) {
                found.addFirst(vat);
                probe.noteHome(vat.id(), kernel);
            }
            return !found.isEmpty() && !found.getFirst().isSession();
        });
        search.run();
        if (found.isEmpty()) {
            Rereading.run(probe, search);
        }
        if (found.isEmpty() && name.matches("#\\d+\\.\\d+")) {
            Optional.ofNullable(new Locator(probe).vat(Words.name(name, Names.Kind.RECORD)))
                    .ifPresent(found::add);
        }
        if (found.isEmpty()) {
            throw new NoSuchElementException("there is no vat or client named '" + Labels.printable(name) + "'"
                    + (probe.silentKernels().isEmpty()
                            ? ""
                            : ", unless a kernel that does not answer has it: " + probe.silentKernels()));
        }
        return found.getFirst();
    }

    private static <F extends Fact> List<F> read(
            Probe probe, Space space, long vat, Selection selection, Class<F> type) {
        return probe.read(
                probe.kernelOf(vat),
                Query.of(Range.under(space, vat, selection.from))
                        .atMost(selection.limit + 1)
                        .withValues(VALUE_BYTES),
                type);
    }

    private static <F, T> Part<T> part(
            List<F> facts, Selection selection, Function<F, String> name, Function<F, T> describe) {
        return new Part<>(
                facts.stream().limit(selection.limit).map(describe).toList(),
                facts.size() > selection.limit ? name.apply(facts.getLast()) : null);
    }

    private static Part<SavedObject> objects(Probe probe, long vat, Selection selection) {
        int kernel = probe.kernelOf(vat);
        boolean isOne = selection.object != Names.NONE;
        int valueBytes = isOne ? Limits.VALUE_BYTES : VALUE_BYTES;
        List<Fact.Saved> states = isOne
                ? probe.read(
                        kernel,
                        Query.of(Range.row(Space.STATES, vat, selection.object)).withValues(valueBytes),
                        Fact.Saved.class)
                : read(probe, Space.STATES, vat, selection, Fact.Saved.class);
        if (isOne && states.isEmpty()) {
            throw new NoSuchElementException("that vat has no object " + Names.show(selection.object));
        }
        int rows = isOne ? selection.limit : LISTED_TABLE_ROWS;
        Map<Long, List<Fact.Saved>> tables =
                tables(probe, kernel, states, Query.of().atMost(rows + 1).withValues(VALUE_BYTES));
        return part(states, selection, state -> Names.show(state.owner()), state -> {
            List<Fact.Saved> table = tables.getOrDefault(state.owner(), List.of());
            Object saved = plain(state.value());
            return new SavedObject(
                    Names.show(state.owner()),
                    Words.label(state.value()),
                    state.value().sizeBytes(),
                    saved instanceof List<?> parts ? PlainValues.fieldsOf(parts) : saved,
                    table.stream().limit(rows).map(VatContents::row).toList(),
                    table.size() > rows);
        });
    }

    /** The first rows of each object. One question passes over all the objects that have none. */
    private static Map<Long, List<Fact.Saved>> tables(Probe probe, int kernel, List<Fact.Saved> objects, Query query) {
        Map<Long, List<Fact.Saved>> tables = new HashMap<>();
        List<Long> rest = objects.stream().map(Fact.Saved::owner).toList();
        while (!rest.isEmpty()) {
            List<Fact.Saved> rows = probe.read(
                    kernel,
                    query.over(rest.stream()
                            .map(object -> Range.under(Space.OBJECT_ROWS, object))
                            .toList()),
                    Fact.Saved.class);
            boolean isAll = rows.size() < query.limit();
            // The last object's rows may have been cut short by the others', and then it is asked about again.
            long unfinished = isAll
                    ? Long.MAX_VALUE
                    : Math.max(rows.getLast().owner(), rows.getFirst().owner() + 1);
            rows.stream()
                    .filter(row -> row.owner() < unfinished)
                    .forEach(row -> tables.computeIfAbsent(row.owner(), _ -> new ArrayList<>())
                            .add(row));
            rest = rest.stream().filter(object -> object >= unfinished).toList();
        }
        return tables;
    }

    static TableRow row(Fact.Saved row) {
        return new TableRow(TableKeys.table(row.key()), TableKeys.show(TableKeys.key(row.key())), plain(row.value()));
    }

    private static Reference reference(Probe probe, int kernel, Fact.Holding entry) {
        String state = !Names.isPromise(entry.name())
                ? Names.kind(entry.name()).name().toLowerCase(Locale.ROOT)
                : entry.isUnresolved() ? "unresolved" : entry.failure().isEmpty() ? "resolved" : "broken";
        Excerpt value = entry.value();
        Object outcome = !entry.failure().isEmpty()
                ? entry.failure()
                : value.sizeBytes() == 0 && value.references().length == 1
                        ? Map.of("$reference", Names.show(value.references()[0]))
                        : plain(value);
        return new Reference(
                Names.show(entry.name()),
                state,
                entry.home(),
                entry.mentions(),
                entry.isUnresolved() ? probe.ageMillis(kernel, entry.sinceMillis()) : null,
                outcome,
                entry.cut().isEmpty() ? null : entry.cut());
    }

    static Continuation continuation(Probe probe, int kernel, Fact.Continuing step) {
        boolean isKernels = step.object() == Names.NONE;
        String job = step.promises().length > 0 ? "record an outcome in a story" : "forget an idempotency key";
        return new Continuation(
                Names.show(step.id()),
                isKernels ? "" : Names.show(step.object()),
                isKernels ? job : Words.label(step.message()),
                isKernels ? null : plain(step.message()),
                Words.names(step.promises()),
                step.missing(),
                step.deadlineMillis() == Act.Await.NEVER
                        ? null
                        : Instant.ofEpochMilli(step.deadlineMillis()).toString(),
                probe.ageMillis(kernel, step.sinceMillis()),
                step.hasFailed());
    }

    private static Message message(Fact.Resting frame) {
        long result = Names.isPromise(frame.ticket()) ? frame.ticket() : frame.place();
        return new Message(
                Words.of(frame),
                result == Names.NONE ? null : Names.show(result),
                frame.sizeBytes(),
                frame.space() == Space.OPEN_CALLS);
    }

    static @Nullable Object plain(Excerpt value) {
        if (!value.isWhole()) {
            return Map.of("$omitted_bytes", value.sizeBytes());
        }
        try {
            return PlainValues.of(new Value(value.bytes(), value.references()));
        } catch (ValueException malformed) {
            return Map.of("$unreadable", String.valueOf(malformed.getMessage()));
        }
    }
}
