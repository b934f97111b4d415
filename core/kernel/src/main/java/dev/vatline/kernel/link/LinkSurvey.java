package dev.vatline.kernel.link;

import dev.vatline.base.Rows;
import dev.vatline.kernel.examine.Longs;
import dev.vatline.kernel.examine.PagedKeys;
import dev.vatline.kernel.examine.PagedList;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What the links and gates of a consistent cut of the surviving kernels hold. */
public final class LinkSurvey {
    /** What a seam has had. */
    public record SeamState(int kernel, boolean isClosed, boolean hasSpliced) {}

    /** For each kernel, the abandoned ones, and how far it has got with each. */
    private final Map<Integer, Map<Integer, Abandonments.Stage>> abandoned = new TreeMap<>();

    /** The highest sequence number that has come, by receiver and sender. */
    private final Map<Key, Long> highest = new HashMap<>();

    /** Each gap's first position, by its receiver and its last. */
    private final NavigableMap<Key, Long> gaps = new TreeMap<>();

    private final List<Envelope> unacknowledged;
    private final List<Envelope> parked;
    private final Map<Long, SeamState> seams = new TreeMap<>();
    private final Map<Integer, PagedKeys> stranded = new TreeMap<>();
    private final Longs.Pages pages;

    /** Keeps all in the heap. */
    public LinkSurvey() {
        this(Longs.Pages.IN_HEAP, ArrayList::new);
    }

    /** Keeps the frames and the stranded positions in pages. */
    public LinkSurvey(Longs.Pages pages) {
        this(
                pages,
                () -> new PagedList<>(
                        pages,
                        (envelope, out) ->
                                envelope.write(out.number(envelope.receiver()).name(envelope.position())),
                        in -> Envelope.read(in.count(), in.name(), in)));
    }

    private LinkSurvey(Longs.Pages pages, Supplier<List<Envelope>> lists) {
        this.pages = pages;
        unacknowledged = lists.get();
        parked = lists.get();
    }

    /** Whether a kernel's rows still have frames for a kernel that it has abandoned. */
    public static boolean isDraining(Rows rows) {
        List<Boolean> found = new ArrayList<>();
        Space.LINKS.forEach(rows, (key, in) -> {
            Outbox.Marks marks = Outbox.Marks.read(in);
            found.add(marks.acknowledged() < marks.sent()
                    && rows.get(Key.toBytes(Space.ABANDONED, key.major(), 0)) != null);
        });
        return found.contains(true);
    }

    public void read(int kernel, Rows rows) {
        Map<Integer, Abandonments.Stage> gone = abandoned.computeIfAbsent(kernel, _ -> new TreeMap<>());
        Space.ABANDONED.forEach(rows, (key, in) -> gone.put((int) key.major(), in.choice(Abandonments.Stage.values())));
        Space.STRANDED.forEach(
                rows,
                (key, _) -> stranded.computeIfAbsent(kernel, _ -> new PagedKeys(pages))
                        .add(key));
        Space.ARRIVALS.forEach(
                rows, (key, in) -> highest.put(new Key(kernel, key.major()), Gate.Arrivals.read(in).received));
        Space.GAPS.forEach(rows, (key, in) -> gaps.put(new Key(kernel, key.major()), in.name()));
        OldSkips.forEachInto(kernel, rows, skip -> gaps.put(new Key(kernel, skip.minor()), skip.major()));
        Space.PARKED.forEach(
                rows, (_, in) -> parked.addAll(Gate.Parked.read(kernel, in).all()));
        Space.SEAMS.forEach(rows, (key, in) -> {
            Seams.Seam seam = Seams.Seam.read(in);
            seams.put(key.major(), new SeamState(kernel, seam.isClosed, seam.hasSpliced));
        });

        Space.OUTBOXES.forEach(rows, (key, in) -> {
            int peer = (int) key.major();
            if (!gone.containsKey(peer)) {
                unacknowledged.addAll(Bundle.read(in).open(kernel, peer));
            }
        });
    }

    /** The kernels that one has abandoned, and how far it has got with each. */
    public Map<Integer, Abandonments.Stage> abandonedBy(int kernel) {
        return abandoned.getOrDefault(kernel, Map.of());
    }

    /** The frames that have been sent to a surviving kernel, and have not left its gate. */
    public Stream<Envelope> underWay() {
        return Stream.concat(
                parked.stream(),
                unacknowledged.stream().filter(frame -> !hasArrived(frame.receiver(), frame.position())));
    }

    /** By their tickets. */
    public Map<Long, SeamState> seams() {
        return seams;
    }

    /** The stranded positions that a kernel remembers, each as its home and itself. */
    public Stream<Key> strandedAt(int kernel) {
        return Stream.ofNullable(stranded.get(kernel)).flatMap(PagedKeys::stream);
    }

    /** Whether a position on a link into a surviving kernel will never pass. */
    public boolean isLostOrStranded(int home, long position) {
        PagedKeys positions = stranded.get(home);
        return (positions != null && positions.contains(new Key(home, position)))
                || (abandonedBy(home).containsKey(Position.sender(position)) && !hasArrived(home, position));
    }

    private boolean hasArrived(int receiver, long position) {
        Map.Entry<Key, Long> gap = gaps.ceilingEntry(new Key(receiver, position));
        boolean isInGap = gap != null && gap.getKey().major() == receiver && gap.getValue() <= position;
        return !isInGap
                && Position.sequence(position)
                        <= highest.getOrDefault(new Key(receiver, Position.sender(position)), 0L);
    }
}
