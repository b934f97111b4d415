package dev.vatline.node.diagnosis;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds vats by their names in the directory's rows, where reading every vat would take too long. The directory lacks clients' sessions, and
 * vats that are being built or have been ended.
 */
final class Listings {
    /** One page has room for this many, and one more. */
    static final int MOST = 1000;

    private Listings() {}

    /** The first objects of the first vats whose names start so, in the order of their names. */
    static List<Long> firstRoots(Probe probe, String prefix, int limit) {
        byte[] start = ("vats\1" + prefix).getBytes(UTF_8);
        byte[] end = Arrays.copyOf(start, start.length + 1);
        end[start.length] = (byte) 0xFF;
        List<Fact.Saved> rows = new ArrayList<>();
        probe.firstPages(
                Probe.inEach(
                        probe.hosts(),
                        host -> Query.of(new Range(
                                        Space.OBJECT_ROWS, HostRows.stored(host, start), HostRows.stored(host, end)))
                                .withValues(0)
                                .atMost(limit)),
                (_, fact) -> rows.add((Fact.Saved) fact));
        return rows.stream()
                .sorted(Comparator.comparing(Fact.Saved::key, Arrays::compareUnsigned))
                .limit(limit)
                .map(row -> row.value().references()[0])
                .toList();
    }

    /** The vats that these objects are in. An object's maker knows, unless it has been abandoned. */
    static List<Long> vatsOf(Probe probe, List<Long> roots) {
        Map<Integer, List<Range>> rows = new TreeMap<>();
        for (long root : roots) {
            int maker = Names.maker(root);
            for (int kernel : probe.isAbandoned(maker) ? probe.kernels() : List.of(maker)) {
                rows.computeIfAbsent(kernel, _ -> new ArrayList<>())
                        .addAll(List.of(Range.row(Space.EXPORTS, root, 0), Range.row(Space.DEPARTED_OBJECTS, root, 0)));
            }
        }
        Set<Long> vats = new LinkedHashSet<>();
        probe.forEach(
                Probe.inEach(rows.keySet(), kernel -> Query.of(rows.getOrDefault(kernel, List.of()))),
                Fact.Exported.class,
                (_, export) -> vats.add(export.vat()));
        return List.copyOf(vats);
    }

    /** The sessions whose names start so. It reads every session, and no vat. */
    static List<Long> sessions(Probe probe, String prefix) {
        Map<Integer, List<Range>> rows = new TreeMap<>();
        probe.forEach(
                probe.everywhere(Query.of(Range.all(Space.SESSIONS))),
                Fact.Attendance.class,
                (kernel, session) -> rows.computeIfAbsent(kernel, _ -> new ArrayList<>())
                        .add(Range.row(Space.VATS, session.vat(), 0)));
        List<Long> sessions = new ArrayList<>();
        probe.forEach(
                Probe.inEach(
                        rows.keySet(),
                        kernel -> Query.of(rows.getOrDefault(kernel, List.of())).named(prefix)),
                Fact.Hosted.class,
                (_, session) -> sessions.add(session.id()));
        return sessions;
    }
}
