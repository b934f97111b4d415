package dev.vatline.runtime.logging;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest lines of one node's vats. Each also goes to the process's own log. Any thread can use it. */
public final class VatLog {
    public static final int VAT_LINES_PER_SECOND = 100;
    private static final int NODE_CHARS_PER_SECOND = 500_000;
    private static final int KEPT_CHARS = 2_000_000;
    /** What a line costs apart from its text. */
    private static final int LINE_CHARS = 100;

    private static final Logger PROCESS_LOG = LoggerFactory.getLogger("dev.vatline.vats");

    /** What to do with a vat's next line. */
    enum Admission {
        KEEP,
        /** Keep a notice in its place, since it is the first of a second to be dropped. */
        ANNOUNCE_DROP,
        DROP
    }

    private final Deque<LogLine> latest = new ArrayDeque<>();
    private int keptChars;

    private long second;
    private final Map<String, Integer> linesInSecond = new HashMap<>();
    private int charsInSecond;
    private boolean hasAnnouncedNodeLimit;

    /** Oldest first. */
    public synchronized List<LogLine> lines() {
        return List.copyOf(latest);
    }

    /** Comes before a line's text is made, so that a line which is dropped costs little. */
    synchronized Admission admit(String vat, long timeMillis) {
        // Kernels' clocks differ a little, so only a long way back counts as a change.
        long now = timeMillis / 1000;
        if (now > second || now < second - 1) {
            second = now;
            linesInSecond.clear();
            charsInSecond = 0;
            hasAnnouncedNodeLimit = false;
        }
        if (charsInSecond > NODE_CHARS_PER_SECOND) {
            Admission admission = hasAnnouncedNodeLimit ? Admission.DROP : Admission.ANNOUNCE_DROP;
            hasAnnouncedNodeLimit = true;
            return admission;
        }
        int earlier = linesInSecond.getOrDefault(vat, 0);
        if (earlier > VAT_LINES_PER_SECOND) {
            return Admission.DROP;
        }
        linesInSecond.put(vat, earlier + 1);
        return earlier < VAT_LINES_PER_SECOND ? Admission.KEEP : Admission.ANNOUNCE_DROP;
    }

    void add(LogLine line) {
        keep(line);
        PROCESS_LOG.info("{}", line);
    }

    private synchronized void keep(LogLine line) {
        latest.addLast(line);
        keptChars += costOf(line);
        charsInSecond += costOf(line);
        while (keptChars > KEPT_CHARS) {
            keptChars -= costOf(latest.removeFirst());
        }
    }

    private static int costOf(LogLine line) {
        return LINE_CHARS + line.sizeChars();
    }
}
