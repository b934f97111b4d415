package dev.vatline.node.admin;

import dev.vatline.runtime.logging.LogLine;
import dev.vatline.runtime.logging.VatLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.event.Level;

/**
 * Which of the vats' lines an operator wants.
 *
 * @param vat a name, or a prefix that ends in a star
 * @param trace empty for any
 * @param limit how many of the newest
 */
public record LogFilter(String vat, String trace, Level least, int limit) {
    private static final int MAX_REPLY_CHARS = 1_000_000;

    /** One node's answer. */
    public AdminReply.Logs read(VatLog log) {
        return new AdminReply.Logs(newest(log.lines().stream().filter(this::wants)), 0);
    }

    /** The cluster's answer, from those of some of its nodes. */
    AdminReply.Logs merge(List<AdminReply> answers, int nodes) {
        List<AdminReply.Logs> parts = answers.stream()
                .filter(AdminReply.Logs.class::isInstance)
                .map(AdminReply.Logs.class::cast)
                .toList();
        return new AdminReply.Logs(newest(parts.stream().flatMap(part -> part.lines().stream())), nodes - parts.size());
    }

    private boolean wants(LogLine line) {
        return (vat.endsWith("*") ? line.vat().startsWith(vat.substring(0, vat.length() - 1)) : vat.equals(line.vat()))
                && (trace.isEmpty() || trace.equals(line.trace()))
                && line.level().toInt() >= least.toInt();
    }

    /** Oldest first. */
    private List<LogLine> newest(Stream<LogLine> lines) {
        List<LogLine> kept = new ArrayList<>();
        int chars = 0;
        for (LogLine line : lines.sorted(Comparator.comparingLong(LogLine::timeMillis))
                .toList()
                .reversed()) {
            chars += line.sizeChars();
            if (kept.size() == limit || chars > MAX_REPLY_CHARS) {
                break;
            }
            kept.add(line);
        }
        return kept.reversed();
    }
}
