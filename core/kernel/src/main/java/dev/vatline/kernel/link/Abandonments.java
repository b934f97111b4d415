package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What this kernel knows of kernels that an operator has given up.
 *
 * <p>A position is <em>lost</em> if such a kernel gave it out and its frame never came. After a repair, so is any
 * that a survivor has {@linkplain Skips skipped}. A frame that follows a lost position, or a stranded one, is
 * <em>stranded</em>. It leaves the gate, but its position never counts as passed in a fence, or the next call would
 * run in the place of one that was rejected.
 */
public final class Abandonments {
    /** How far the repairs for one abandoned kernel have got. The order is that of the stored numbers. */
    public enum Stage {
        /** Frames still wait for its lost ones. */
        WAITING,
        /** They are stranded instead, and nothing that it relayed is under way. */
        GIVEN_UP,
        /** They are stranded instead, but a call that it relayed may yet reach its object. */
        RELAYS_LEFT
    }

    /** A peer's frames from {@code first} on are not reported as passed until it has had this kernel's {@code notice}. */
    private record Unreported(long first, long notice) {}

    private final Table<Stage> kernels;
    private final Table<Boolean> stranded;
    private final Table<Unreported> unreported;

    /** The same as {@code kernels}, by stage. Frames ask about all of them for ever after, and a region has hundreds. */
    private final Map<Stage, NavigableSet<Integer>> byStage = new EnumMap<>(Stage.class);

    /** The kernels whose last repair the cluster's map records. Each leader is told again as it opens. */
    private final Set<Integer> repairedEverywhere = new HashSet<>();

    public Abandonments(Store store) {
        kernels = store.table(Space.ABANDONED, (stage, out) -> out.choice(stage), in -> in.choice(Stage.values()));
        stranded = store.table(Space.STRANDED, (always, out) -> out.flag(always), Decoder::flag);
        unreported = store.table(
                Space.UNREPORTED,
                (it, out) -> out.number(it.first).number(it.notice),
                in -> new Unreported(in.number(), in.number()));
        for (Key key : kernels.allKeys()) {
            at(Objects.requireNonNull(kernels.peek(key.major(), 0))).add((int) key.major());
        }
    }

    /** A detour may bring word of a stranded frame before this kernel has heard of any loss. */
    public boolean isEmpty() {
        return kernels.size() == 0 && stranded.size() == 0;
    }

    public boolean has(int kernel) {
        return kernels.peek(kernel, 0) != null;
    }

    public IntStream kernels() {
        return byStage.values().stream()
                .flatMap(Set::stream)
                .mapToInt(Integer::intValue)
                .sorted();
    }

    public boolean isAnyStranded() {
        return stranded.size() > 0;
    }

    /** Notes a stranded position on a link into {@code home}. */
    public void strand(int home, long position) {
        stranded.put(home, position, true);
    }

    /** Forgets a stranded position that no fence names any more. */
    public void forget(int home, long position) {
        stranded.remove(home, position);
    }

    boolean isStranded(int home, long position) {
        return stranded.peek(home, position) != null;
    }

    /** Whether some kernel has been abandoned, and the others have yet to be repaired. */
    public boolean awaitsRepair() {
        return !at(Stage.WAITING).isEmpty();
    }

    /** Whether a survey may yet find repairs. Each names a kernel, so no vat may leave the one where it was seen. */
    public boolean awaitsLastRepair() {
        return kernels.size() > 0 && kernels().anyMatch(kernel -> !repairedEverywhere.contains(kernel));
    }

    /** How many kernels have been abandoned. */
    public int losses() {
        return Math.toIntExact(kernels.size());
    }

    /** As {@link #losses}, but zero until the last repair for each of them has been made. */
    public int repairedLosses() {
        return repairedEverywhere.size() == losses() ? losses() : 0;
    }

    public void noteRepairedEverywhere(int kernel) {
        repairedEverywhere.add(kernel);
    }

    public boolean isRepaired(int kernel) {
        Stage stage = kernels.peek(kernel, 0);
        return stage != null && stage != Stage.WAITING;
    }

    boolean isAnyRepaired() {
        return at(Stage.WAITING).size() < losses();
    }

    /** An abandoned kernel that may have relayed a call which is still under way. A stranded position may stand for that call. */
    public OptionalInt lostRelay() {
        return Stream.of(at(Stage.WAITING), at(Stage.RELAYS_LEFT))
                .filter(some -> !some.isEmpty())
                .mapToInt(NavigableSet::first)
                .min();
    }

    void put(int kernel, Stage stage) {
        Stage before = kernels.put(kernel, 0, stage);
        if (before != null) {
            at(before).remove(kernel);
        }
        at(stage).add(kernel);
    }

    private NavigableSet<Integer> at(Stage stage) {
        return byStage.computeIfAbsent(stage, _ -> new TreeSet<>());
    }

    /** Notes that frame {@code notice} tells a stranded frame's sender. */
    void holdReport(long position, long notice) {
        int sender = Position.sender(position);
        long first = Math.min(Position.sequence(position) - 1, reportable(sender)) + 1;
        unreported.put(sender, 0, new Unreported(first, notice));
    }

    /** Notes how far a peer has had this kernel's frames, and returns whether more of its own can now be reported. */
    boolean releaseReport(int peer, long acknowledged) {
        Unreported held = unreported.peek(peer, 0);
        return held != null && held.notice <= acknowledged && unreported.remove(peer, 0) != null;
    }

    /** The last of a peer's frames that may be reported as passed. */
    long reportable(int peer) {
        Unreported held = unreported.peek(peer, 0);
        return held == null ? Long.MAX_VALUE : held.first - 1;
    }
}
