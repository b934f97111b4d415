package dev.vatline.node.backup;

import dev.vatline.base.RowSieve;
import dev.vatline.base.Rows;
import dev.vatline.kernel.host.GraphScan;
import dev.vatline.kernel.host.GraphSieve;
import dev.vatline.log.store.View;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.ahead.AheadRows;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's rows at a cut, read in parts. Every replica has the same rows and makes the same parts of them, so a
 * reader that says how many rows it has can go on at any.
 */
final class KeptCut {
    static final AdminReply GONE = new AdminReply.Unavailable("it does not have the cut");

    private static final AdminReply OUT_OF_TURN = new AdminReply.Refused("it was asked for rows out of turn");
    private static final int PART_BYTES = 1 << 20;

    /** A scan decodes its rows on the kernel's loop, so its parts are smaller. */
    private static final int SCANNED_BYTES = 128 << 10;

    private record Part(long rowsBefore, AdminReply reply) {}

    private record Question(long rowsBefore, Consumer<AdminReply> reply) {}

    final long id;

    private final View view;
    private @Nullable GraphScan scan;
    private RowSieve sieve = RowSieve.ALL;
    private @Nullable Part last;
    private @Nullable Question question;
    private long rowsRead;
    private long partsRead;

    KeptCut(long id, View view) {
        this.id = id;
        this.view = view;
    }

    /** Has it give only the references in its rows. Returns false if it has begun to give the rows themselves. */
    boolean scanAs(int kernel) {
        if (scan == null && partsRead == 0 && question == null) {
            scan = new GraphScan(kernel);
            sieve = new GraphSieve();
        }
        return isScanned();
    }

    boolean isScanned() {
        return scan != null;
    }

    /** A replica that meets trouble with its disk, or installs a snapshot, loses its views. */
    boolean isLost() {
        return view.isLost();
    }

    void readNext(Consumer<AdminReply> reply) {
        read(rowsRead, reply);
    }

    /** Gives the part that follows so many rows, unless that is earlier than the last. It supersedes an open question. */
    void read(long rowsBefore, Consumer<AdminReply> reply) {
        boolean isReading = question != null;
        answer(OUT_OF_TURN);
        question = new Question(rowsBefore, reply);
        if (!isReading) {
            advance();
        }
    }

    void close() {
        view.close();
        answer(GONE);
    }

    private void advance() {
        if (question == null) {
            return;
        }
        boolean hasEnded = last != null && last.rowsBefore == rowsRead;
        if (last != null && last.rowsBefore == question.rowsBefore) {
            answer(last.reply);
        } else if (hasEnded || question.rowsBefore < rowsRead) {
            answer(OUT_OF_TURN);
        } else {
            view.read(scan == null ? PART_BYTES : SCANNED_BYTES, sieve, this::take);
        }
    }

    private void take(List<Rows.Row> found) {
        // The rows that are left out come last, so only the end of the kernel's own makes an empty part.
        List<Rows.Row> rows = found.stream().filter(row -> !AheadRows.owns(row)).toList();
        partsRead++;
        last = new Part(rowsRead, scan == null ? new AdminReply.Part(rows) : reduce(rows, scan));
        rowsRead += rows.size();
        advance();
    }

    private AdminReply reduce(List<Rows.Row> rows, GraphScan by) {
        return rows.isEmpty() && !by.isComplete()
                ? new AdminReply.Refused("some of its frames could not be read")
                : new AdminReply.Scanned(partsRead, rows.size(), by.read(rows));
    }

    private void answer(AdminReply reply) {
        Question asked = question;
        question = null;
        if (asked != null) {
            asked.reply.accept(reply);
        }
    }
}
