package dev.vatline.node.auditlog;

import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention;
import dev.vatline.values.directory.AuditRetention.Line;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far one host's entries have been given to the keepers.
 *
 * @param host its number, plus {@link #OF_COPIES} for the copies that it has from the keepers
 * @param wholeMillis they have all from before this time, with their outcomes
 * @param next the first key that they have not been given
 * @param open the keys of those that they were given with no outcome, in order
 */
record CopyCursor(int host, long wholeMillis, AuditRetention.Key next, List<AuditRetention.Key> open) {
    static final int OF_COPIES = 1 << 30;

    private static final int MOST_NEW = 200;

    CopyCursor(int host, long wholeMillis) {
        this(host, wholeMillis, new AuditRetention.Key(wholeMillis, 0), List.of());
    }

    /** The next few entries that are new or have ended. */
    List<Line> news(Kernel kernel) {
        Stream<Line> ended =
                open.stream().flatMap(key -> read(kernel, key, key)).filter(line -> !isOpen(line));
        Stream<Line> added = read(kernel, next, new AuditRetention.Key(Long.MAX_VALUE, 0));
        return AuditCopier.batchOf(Stream.concat(ended, added).limit(MOST_NEW).toList());
    }

    CopyCursor after(List<Line> news) {
        AuditRetention.Key last = news.getLast().key();
        AuditRetention.Key further =
                last.isBefore(next) ? next : new AuditRetention.Key(last.timeMillis(), last.id() + 1);
        List<AuditRetention.Key> waiting = new ArrayList<>(open);
        waiting.removeAll(news.stream().map(Line::key).toList());
        news.stream().filter(CopyCursor::isOpen).forEach(line -> waiting.add(line.key()));
        return new CopyCursor(host, (waiting.isEmpty() ? further : waiting.getFirst()).timeMillis(), further, waiting);
    }

    private Stream<Line> read(Kernel kernel, AuditRetention.Key first, AuditRetention.Key last) {
        String table = host < OF_COPIES ? AuditEntry.TABLE : AuditEntry.COPIES_TABLE;
        return kernel
                .examine(AuditLog.query(host % OF_COPIES, List.of(table), first, last)
                        .atMost(MOST_NEW))
                .facts()
                .stream()
                .map(fact -> AuditLog.lineOf((Fact.Saved) fact));
    }

    private static boolean isOpen(Line line) {
        return line.entry().outcome().equals(AuditEntry.STARTED);
    }
}
