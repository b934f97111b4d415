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
    private static final Pattern OF_SEGMENT = Pattern.compile(
            "(?:log|full)/(%s)/(\\d{12})(?:%s)?".formatted(CHAIN, Pattern.quote(FolderStore.UNFINISHED)));

    /**
     * A moment that can be restored.
     *
     * @param time by the cluster's clocks. The cut has nothing that happened later, and a later cut has a later time.
     * @param full the chain of the full copy that it builds on
     * @param firstSegment of the log's chain, that it needs
     */
    public record Cut(Instant time, String log, String full, long firstSegment) {
        String name() {
            return "%s/%s_%s_%s_%s".formatted(CUTS, TIMES.format(time), log, full, firstSegment);
        }
    }

    /** One object of a chain. */
    record Segment(String name, String chain, long number) {
        /** A text that sorts after all the names of its chain, and before those of the next. */
        String afterItsChain() {
            return name.substring(0, name.lastIndexOf('/')) + "/z";
        }
    }

    private ArchiveNames() {}

    /** Oldest first. Objects with other names are not the archive's, and are left alone. */
    public static List<Cut> cutsIn(ArchiveStore store) {
        return cutsAmong(store.list(CUTS));
    }

    /** Those of this time or later. */
    static List<Cut> cutsFrom(ArchiveStore store, Instant time) {
        return cutsAmong(store.list(CUTS, CUTS + "/" + TIMES.format(time)));
    }

    static Optional<Cut> cutNamed(String name) {
        return match(name, OF_CUT)
                .map(cut -> new Cut(parse(cut.group(1)), cut.group(2), cut.group(3), Long.parseLong(cut.group(4))));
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

    static Optional<Segment> segmentNamed(String name) {
        return match(name, OF_SEGMENT).map(found -> new Segment(name, found.group(1), Long.parseLong(found.group(2))));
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

    private static List<Cut> cutsAmong(List<String> names) {
        return names.stream().flatMap(name -> cutNamed(name).stream()).toList();
    }

    private static Optional<Matcher> match(String name, Pattern pattern) {
        return Optional.of(pattern.matcher(name)).filter(Matcher::matches);
    }

    private static Instant parse(String time) {
        return TIMES.parse(time, Instant::from);
    }
}
