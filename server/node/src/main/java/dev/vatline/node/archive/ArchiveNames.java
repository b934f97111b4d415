package dev.vatline.node.archive;

import dev.vatline.node.metadata.ClusterMetadata;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The names of an archive's objects. They say enough to list and prune it with no key. */
public final class ArchiveNames {
    static final String CLUSTER = "cluster";
    static final String CUTS = "cuts";
    static final String LOG = "log";
    static final String FULL = "full";

    private static final DateTimeFormatter TIMES =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSSX", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final String TIME = "\\d{8}T\\d{6}\\.\\d{3}Z";
    private static final String CHAIN = TIME + "-\\p{XDigit}{16}";
    private static final Pattern OF_CUT = Pattern.compile("cuts/(%s)_(%2$s)_(%2$s)_(\\d{1,18})".formatted(TIME, CHAIN));
    private static final Pattern OF_SEGMENT = Pattern.compile("(?:log|full)/(%s)/(\\d{12})".formatted(CHAIN));

    /**
     * A moment that can be restored.
     *
     * @param time the cut has nothing that happened later
     * @param full the chain of the full copy that it builds on
     * @param firstSegment of the log's chain, that it needs
     */
    public record Cut(Instant time, String log, String full, long firstSegment) {
        String name() {
            return "%s/%s_%s_%s_%s".formatted(CUTS, TIMES.format(time), log, full, firstSegment);
        }
    }

    /** One object of a chain. */
    record Segment(String name, String chain, long number) {}

    private ArchiveNames() {}

    /** Oldest first. Objects with other names are not the archive's, and are left alone. */
    public static List<Cut> cutsIn(ArchiveStore store) {
        return matching(store, CUTS, OF_CUT)
                .map(name -> new Cut(parse(name.group(1)), name.group(2), name.group(3), Long.parseLong(name.group(4))))
                .toList();
    }

    /** Whether an archiver has written to it. */
    public static boolean isArchive(ArchiveStore store) {
        return store.has(CLUSTER);
    }

    /** The cluster that has claimed it. */
    static Optional<String> ownerOf(ArchiveStore store) {
        return store.get(CLUSTER).map(bytes -> new String(bytes, StandardCharsets.UTF_8).strip());
    }

    static String ownerFor(ClusterMetadata metadata) {
        return "%s %016x".formatted(metadata.map().cluster(), metadata.fingerprint());
    }

    static List<Segment> segmentsIn(ArchiveStore store, String folder) {
        return matching(store, folder, OF_SEGMENT)
                .map(name -> new Segment(name.group(), name.group(1), Long.parseLong(name.group(2))))
                .toList();
    }

    static String chain(Instant begun, long id) {
        return TIMES.format(begun) + "-" + HexFormat.of().toHexDigits(id);
    }

    static Instant beginningOf(String chain) {
        return parse(chain.substring(0, chain.indexOf('-')));
    }

    static String segment(String folder, String chain, long number) {
        return String.format(Locale.ROOT, "%s/%s/%012d", folder, chain, number);
    }

    private static Stream<Matcher> matching(ArchiveStore store, String folder, Pattern pattern) {
        return store.list(folder).stream().sorted().map(pattern::matcher).filter(Matcher::matches);
    }

    private static Instant parse(String time) {
        return TIMES.parse(time, Instant::from);
    }
}
