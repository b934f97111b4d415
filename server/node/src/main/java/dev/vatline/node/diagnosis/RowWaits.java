package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.metadata.Labels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the work on a table's row is waiting for. Nothing records which work is a row's, so this follows the promises in the
 * row, and the steps that have its key among their arguments or belong to an object in it.
 *
 * @param rows one for each of the vat's objects that has this key, up to a few
 */
public record RowWaits(String vat, List<Row> rows) {
    private static final int MOST_PARTS = 8;
    private static final int MOST_ROWS = 5;
    private static final int MOST_STEPS = 10;
    private static final int MOST_PROMISES = 5;
    private static final int OBJECTS_AT_ONCE = 500;

    /**
     * One row.
     *
     * @param parked the id of its object's parked turn, or null
     * @param promises the first few unresolved ones of the row and its steps
     */
    public record Row(
            String object,
            VatContents.TableRow row,
            @Nullable String parked,
            List<VatContents.Continuation> steps,
            List<Explanation> promises) {}

    /** {@code key} has a word for each part. Throws {@link NoSuchElementException} if there is no such row. */
    public static RowWaits explain(Probe probe, String vat, String table, List<String> key) {
        if (key.size() > MOST_PARTS) {
            throw new IllegalArgumentException("a key can be given in at most " + MOST_PARTS + " parts");
        }
        long id = VatContents.find(probe, vat).id();
        List<Fact.Saved> rows = find(probe, id, table, TableKeys.readings(key));
        List<Row> explained =
                rows.stream().map(row -> explain(probe, id, row, key)).toList();
        if (probe.isSilent(probe.kernelOf(id))) {
            throw new IllegalStateException("kernel " + probe.kernelOf(id) + " stopped answering");
        }
        if (rows.isEmpty()) {
            throw new NoSuchElementException(Labels.printable(
                    "no object of " + vat + " has the key " + String.join(", ", key) + " in a table named " + table));
        }
        return new RowWaits(vat, explained);
    }

    private static List<Fact.Saved> find(Probe probe, long vat, String table, List<byte[]> keys) {
        int kernel = probe.kernelOf(vat);
        int atOnce = Math.max(1, OBJECTS_AT_ONCE / keys.size());
        List<Fact.Saved> rows = new ArrayList<>();
        for (long from = 0; rows.size() < MOST_ROWS; ) {
            Query next = Query.of(Range.under(Space.STATES, vat, from))
                    .atMost(atOnce)
                    .withValues(0);
            List<Fact.Saved> objects = probe.read(kernel, next, Fact.Saved.class);
            if (objects.isEmpty()) {
                break;
            }
            Range[] places = objects.stream()
                    .flatMap(object -> keys.stream().map(key -> TableKeys.range(object.owner(), table, key, key)))
                    .toArray(Range[]::new);
            Query query = Query.of(places).atMost(MOST_ROWS - rows.size()).withValues(VatContents.VALUE_BYTES);
            rows.addAll(probe.read(kernel, query, Fact.Saved.class));
            from = objects.getLast().owner() + 1;
        }
        return rows;
    }

    private static Row explain(Probe probe, long vat, Fact.Saved row, List<String> key) {
        int kernel = probe.kernelOf(vat);
        long[] mentioned = row.value().references();
        List<Fact.Continuing> steps = new ArrayList<>();
        Query all = Query.of(Range.under(Space.CONTINUATIONS, vat)).withValues(VatContents.VALUE_BYTES);
        var _ = probe.find(Map.of(kernel, all), Fact.Continuing.class, (_, step) -> {
            if (step.object() == row.owner() ? hasKey(step, key) : Via.contains(mentioned, step.object())) {
                steps.add(step);
            }
            return steps.size() == MOST_STEPS;
        });
        List<Explanation> promises = LongStream.concat(
                        Arrays.stream(mentioned), steps.stream().flatMapToLong(step -> Arrays.stream(step.promises())))
                .distinct()
                .filter(name -> Names.isPromise(name) && isUnresolved(probe, vat, name))
                .limit(MOST_PROMISES)
                .mapToObj(promise -> Why.explain(probe, promise))
                .toList();
        Fact.Stalled stall = probe.row(kernel, Space.STALLS, vat, row.owner(), Fact.Stalled.class);
        return new Row(
                Names.show(row.owner()),
                VatContents.row(row),
                stall == null || stall.parked() == Names.NONE ? null : Incident.show(stall.parked()),
                steps.stream()
                        .map(step -> VatContents.continuation(probe, kernel, step))
                        .toList(),
                promises);
    }

    private static boolean isUnresolved(Probe probe, long vat, long promise) {
        Fact.Holding entry = probe.row(probe.kernelOf(vat), Space.ENTRIES, vat, promise, Fact.Holding.class);
        return entry != null && entry.isUnresolved();
    }

    private static boolean hasKey(Fact.Continuing step, List<String> key) {
        return scalars(VatContents.plain(step.message())).toList().containsAll(key);
    }

    private static Stream<String> scalars(@Nullable Object plain) {
        return switch (plain) {
            case null -> Stream.empty();
            case List<?> items -> items.stream().flatMap(RowWaits::scalars);
            case Map<?, ?> fields -> fields.values().stream().flatMap(RowWaits::scalars);
            default -> Stream.of(plain.toString());
        };
    }
}
