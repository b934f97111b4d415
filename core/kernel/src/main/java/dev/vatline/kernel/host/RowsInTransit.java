package dev.vatline.kernel.host;

import dev.vatline.base.Rows.Row;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.MoveFrame.CopiedRow;
import dev.vatline.kernel.link.Envelope;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The rows of moving vats that a cut has on its links, as their targets will write them. */
final class RowsInTransit {
    private final Map<Integer, NavigableMap<byte[], CopiedRow>> byTarget = new HashMap<>();

    RowsInTransit(Stream<Envelope> underWay) {
        underWay.filter(envelope -> !rowsOf(envelope).isEmpty())
                .sorted(Comparator.comparingLong(Envelope::position))
                .forEach(envelope ->
                        rowsOf(envelope).forEach(row -> to(envelope.receiver()).put(row.key(), row)));
    }

    /** Leaves out the deletions. */
    Stream<Row> all() {
        return byTarget.values().stream()
                .flatMap(rows -> rows.values().stream())
                .flatMap(RowsInTransit::written);
    }

    /** Gives an action a kernel's rows, in order, as they will be once these have come. */
    void mergeWith(int kernel, Consumer<Consumer<Row>> stored, Consumer<Row> action) {
        NavigableMap<byte[], CopiedRow> coming = new TreeMap<>(to(kernel));
        stored.accept(row -> {
            boolean isReplaced = coming.containsKey(row.key());
            if (!coming.isEmpty()) {
                drain(coming.headMap(row.key(), true), action);
            }
            if (!isReplaced) {
                action.accept(row);
            }
        });
        drain(coming, action);
    }

    private NavigableMap<byte[], CopiedRow> to(int kernel) {
        return byTarget.computeIfAbsent(kernel, _ -> new TreeMap<>(Arrays::compareUnsigned));
    }

    private static void drain(Map<byte[], CopiedRow> rows, Consumer<Row> action) {
        rows.values().stream().flatMap(RowsInTransit::written).forEach(action);
        rows.clear();
    }

    private static Stream<Row> written(CopiedRow row) {
        return Stream.ofNullable(row.value()).map(value -> new Row(row.key(), value));
    }

    private static List<CopiedRow> rowsOf(Envelope envelope) {
        return switch (envelope.frame()) {
            case MoveFrame.Copied copied -> copied.rows();
            case MoveFrame.Cut cut -> cut.rows();
            default -> List.of();
        };
    }
}
