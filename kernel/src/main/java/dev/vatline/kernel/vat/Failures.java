package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Unobserved;
import dev.vatline.wire.Outcome;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The most recent failures that nobody observed. A failed turn's message is kept with it, so that it can be retried. */
public final class Failures {
    private static final int KEPT = 1000;
    private static final int TEXT_CHARACTERS = 2000;

    /** If the message was kept, it is a continuation of {@code vat} with the failure's id. */
    private record Row(long vat, Unobserved failure) {}

    private final Store store;
    private final Vats vats;
    private final Continuations continuations;
    private final Table<Row> rows;

    Failures(Store store, Vats vats, Continuations continuations) {
        this.store = store;
        this.vats = vats;
        this.continuations = continuations;
        rows = store.table(
                Space.FAILURES,
                (row, out) -> {
                    Unobserved it = row.failure;
                    it.failure()
                            .write(out.name(row.vat)
                                    .name(it.id())
                                    .number(it.timeMillis())
                                    .text(it.vatName())
                                    .name(it.object()));
                },
                in -> new Row(
                        in.name(),
                        new Unobserved(in.name(), in.number(), in.text(), in.name(), Outcome.readFailure(in))));
    }

    public List<Unobserved> list() {
        return rows.allKeys().stream()
                .map(key -> Objects.requireNonNull(rows.peek(0, key.minor())).failure)
                .toList();
    }

    public boolean retry(long id) {
        Row row = rows.peek(0, id);
        if (row == null || !vats.isOpen(row.vat) || continuations.peek(row.vat, id) == null) {
            return false;
        }
        rows.remove(0, id);
        vats.notice(row.vat, id);
        return true;
    }

    public boolean dismiss(long id) {
        Row row = rows.remove(0, id);
        if (row != null) {
            continuations.take(row.vat, id);
        }
        return row != null;
    }

    boolean has(long id) {
        return rows.peek(0, id) != null;
    }

    /** Records a failure that cannot be retried. */
    void record(Outcome.Failure failure) {
        add(Names.NONE, "", Names.NONE, failure);
    }

    /** Records a failed turn, and keeps its message. */
    void record(Vat vat, Continuation message, Outcome.Failure failure) {
        continuations.keep(vat.id, add(vat.id, vat.name, message.object, failure), message);
    }

    private long add(long vat, String vatName, long object, Outcome.Failure failure) {
        if (rows.size() >= KEPT) {
            Arrays.stream(rows.minors(0, 0, KEPT / 10)).forEach(this::dismiss);
        }
        long id = store.fresh(Names.Kind.RECORD);
        Outcome.Failure brief = new Outcome.Failure(
                failure.certainty(), brief(failure.type()), brief(failure.message()), brief(failure.origin()));
        rows.add(0, id, new Row(vat, new Unobserved(id, store.timeMillis(), vatName, object, brief)));
        return id;
    }

    private static String brief(String text) {
        return text.length() <= TEXT_CHARACTERS ? text : text.substring(0, TEXT_CHARACTERS) + "...";
    }
}
