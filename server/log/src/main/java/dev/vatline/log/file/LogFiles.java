package dev.vatline.log.file;

import dev.vatline.base.Encoder;
import dev.vatline.log.raft.HardState;
import dev.vatline.log.raft.Log;
import dev.vatline.log.raft.LogEntry;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Members;
import dev.vatline.platform.disk.Disk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A log's segments as they were found, and what they hold after a checkpoint. Every method blocks. */
public final class LogFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogFiles.class);

    private final OpenFiles scope;
    private final Disk folder;
    private final int group;
    private final Log log;
    private final List<Segment> kept = new ArrayList<>();
    private final List<Segment> opened = new ArrayList<>();
    private HardState hardState = HardState.BLANK;
    private long commitIndex;
    private long highestIndex;
    private final @Nullable Receipt receipt;
    private Disk.@Nullable File receiptFile;
    private Segment.Ending ending = Segment.Ending.NOTHING;
    private boolean followsBase;
    private boolean hasNoTerm;
    private String damage = "";

    /** Files of which none has been read. {@link #adopt} would replace them all. */
    public LogFiles(OpenFiles scope, Disk folder, int group, LogPosition base, Members members) {
        this.scope = scope;
        this.folder = folder;
        this.group = group;
        this.log = new Log(base, members);
        this.receipt = Receipt.read(folder);
        this.hasNoTerm = NoTermMark.isIn(folder);
    }

    /** Writes an empty log that follows the checkpoint of the same generation. */
    public static void begin(Disk folder, int group, long generation, LogPosition base, long salt) {
        Segment.Header header = new Segment.Header(group, salt, 0, base.index(), new HardState(base.term(), -1, false));
        Segment.create(folder, new Name(generation, 1), header).close();
    }

    /** The newest generation that has a segment, or zero. */
    public static long generation(Disk folder) {
        List<Name> names = names(folder);
        return names.isEmpty() ? 0 : names.getLast().generation();
    }

    /** Whether an earlier release was the last to write to the log. Changes nothing. */
    public static boolean endsInOldFormat(Disk folder, int group) {
        List<Name> names = names(folder);
        try (Segment newest = names.isEmpty() ? null : Segment.open(folder, names.getLast(), group)) {
            return newest != null && newest.isOldFormat();
        }
    }

    /** The term of the last entry that can be read, or zero. Changes nothing. */
    public static int lastTerm(Disk folder, int group) {
        int[] term = {0};
        for (Name name : names(folder).reversed()) {
            try (Segment segment = term[0] > 0 ? null : Segment.open(folder, name, group)) {
                if (segment != null) {
                    segment.replay(write -> write.entries().forEach(entry -> term[0] = entry.term()));
                }
            }
        }
        return term[0];
    }

    /** Deletes the oldest segments that hold nothing after an index. */
    public static void deleteThrough(Disk folder, int group, long index) {
        List<Name> names = names(folder);
        for (int next = 1; next < names.size(); next++) {
            try (Segment following = Segment.open(folder, names.get(next), group)) {
                if (following == null || following.header().highestIndex() > index) {
                    return;
                }
            }
            folder.delete(names.get(next - 1).toString());
        }
    }

    /** Whether the folder has ever had a log. */
    public static boolean hasBegun(Disk folder) {
        return folder.list().contains(Receipt.FILE);
    }

    /** Whether a segment in an earlier release's format shows that the group had a term. Changes nothing. */
    public static boolean hasTermInOldFormat(Disk folder, int group) {
        List<HardState> hardStates = new ArrayList<>();
        for (Name name : names(folder)) {
            try (Segment segment = Segment.open(folder, name, group)) {
                if (segment != null && segment.isOldFormat()) {
                    hardStates.add(segment.header().hardState());
                    segment.replay(write -> hardStates.add(write.hardState()));
                }
            }
            if (hardStates.stream().anyMatch(hardState -> hardState.term() > 0)) {
                return true;
            }
        }
        return false;
    }

    /**
     * The newest segment's file name and where its frames end, or nothing if it has no readable header. Every opening reads
     * those bytes. What comes after them, and any older segment, may be left over.
     */
    public static Map<String, Long> liveTail(Disk folder, int group) {
        List<Name> names = names(folder);
        try (Segment newest = names.isEmpty() ? null : Segment.open(folder, names.getLast(), group)) {
            if (newest == null) {
                return Map.of();
            }
            newest.replay(_ -> {});
            return Map.of(newest.name().toString(), newest.bytes());
        }
    }

    /** Reads the segments that follow the base, up to any damage. Changes nothing but a torn tail. */
    public void read(long generation) {
        if (!scan(generation, log.base().index())) {
            damage = "no readable part of the log follows the checkpoint";
        }
        if (!damage.isEmpty()) {
            return;
        }
        if (ending == Segment.Ending.BROKEN_FRAME) {
            LOGGER.warn(
                    "Dropping a broken write after entry {} at the end of the log in {}. Nothing shows that it was ever"
                            + " synced, so it is taken for one that a crash interrupted",
                    log.lastIndex(),
                    folder);
        }
        kept.getLast().settle();
    }

    /**
     * Lets a reader see what follows the base, if the files show that they follow it. The base need not be a checkpoint's.
     * Changes nothing, and closes the files again.
     */
    public <T> List<T> peek(boolean isBaseCommitted, Function<Log, List<T>> reader) {
        try {
            long index = log.base().index();
            boolean isShown = scan(generation(folder), Math.max(index - 1, 0))
                    || (scan(generation(folder), index) && startsAfterBase(isBaseCommitted));
            return isShown && !isDetached() ? reader.apply(log) : List.of();
        } finally {
            opened.forEach(scope::release);
        }
    }

    /** The first entry of the oldest segment, if that can be read. */
    public static Optional<LogPosition> firstEntry(Disk folder, int group) {
        long generation = generation(folder);
        List<LogPosition> found = new ArrayList<>();
        names(folder).stream()
                .filter(name -> name.generation() == generation)
                .findFirst()
                .ifPresent(name -> {
                    try (Segment oldest = Segment.open(folder, name, group)) {
                        if (oldest != null) {
                            oldest.replay(write -> write.entries().forEach(entry -> found.add(entry.position())));
                        }
                    }
                });
        return found.stream().findFirst();
    }

    /**
     * Whether files that start just after the base's index follow the base itself. What was trimmed from them had committed, and
     * an index commits only once unless there is an override.
     */
    private boolean startsAfterBase(boolean isBaseCommitted) {
        LogPosition base = log.base();
        return log.holds(new LogPosition(base.index() + 1, base.term()))
                || (isBaseCommitted
                        && !HardState.isOverrideBetween(base.term(), log.last().term()));
    }

    /** Reads from the newest segment that has only entries up to an index before it. Returns whether there is one. */
    private boolean scan(long generation, long afterIndex) {
        List<Name> names = names(folder).stream()
                .filter(name -> name.generation() == generation)
                .toList();
        ArrayDeque<Name> later = new ArrayDeque<>();
        for (Name name : names.reversed()) {
            Segment segment = open(name);
            if (segment != null && segment.header().highestIndex() <= afterIndex) {
                readFrom(segment, later);
                return true;
            }
            later.addFirst(name);
            if (segment != null) {
                scope.release(segment);
            }
        }
        return false;
    }

    public Log log() {
        return log;
    }

    public HardState hardState() {
        return hardState;
    }

    /** An index that is known to be committed. */
    public long commitIndex() {
        return Math.clamp(commitIndex, log.base().index(), log.lastIndex());
    }

    /** What is wrong with the files, or empty. {@link #log} has what comes before it. */
    public String damage() {
        return damage;
    }

    /** Whether nothing that was read can be used, because none of it leads on from the checkpoint. */
    public boolean isDetached() {
        return kept.isEmpty();
    }

    /** Whether the log is known never to have had a term, however it is damaged. */
    public boolean hasNoTerm() {
        return hasNoTerm;
    }

    /** Adds entries to a log that has no damage, before it is adopted. */
    public void append(List<LogEntry> entries, long salt) {
        markTerm(true);
        Segment last = kept.getLast();
        if (last.isOldFormat()) {
            Segment.Header header = new Segment.Header(group, salt, last.bytes(), highestIndex, hardState);
            last = scope.own(Segment.create(folder, last.name().next(), header));
            kept.add(last);
        }
        Segment.Write write = new Segment.Write(hardState, commitIndex(), entries);
        last.append(write, new Encoder());
        replay(write);
        entries.forEach(LogEntry::evict);
    }

    /** Keeps whatever {@link #adopt} would delete or cut short, under names that start with a prefix. */
    public void setAside(String prefix) {
        if (!kept.isEmpty()) {
            kept.getLast().copyTo(folder, prefix + kept.getLast().name());
        }
        unkept().forEach(name -> folder.rename(name.toString(), prefix + name));
        folder.sync();
    }

    /** Makes what was read the whole log, deletes all other segments, and records the hard state. */
    public void adopt(long generation, HardState newHardState, long salt) {
        boolean hasTerm = newHardState.term() > 0 || log.last().term() > 0;
        if (hasTerm) {
            markTerm(true);
        }
        if (kept.isEmpty()) {
            long number = names(folder).stream().mapToLong(Name::number).max().orElse(0) + 1;
            highestIndex = log.base().index();
            Segment.Header header = new Segment.Header(group, salt, 0, highestIndex, newHardState);
            kept.add(scope.own(Segment.create(folder, new Name(generation, number), header)));
            hardState = newHardState;
        }
        unkept().forEach(name -> folder.delete(name.toString()));
        if (!damage.isEmpty()) {
            folder.sync();
            kept.getLast().settle();
        }
        if (!hardState.equals(newHardState)) {
            kept.getLast().append(new Segment.Write(newHardState, commitIndex(), List.of()), new Encoder());
            hardState = newHardState;
        }
        Receipt current = Receipt.of(kept.getLast());
        if (!current.equals(receipt)) {
            folder.replace(Receipt.FILE, current.encode());
        }
        receiptFile = scope.own(folder.open(Receipt.FILE));
        markTerm(hasTerm);
    }

    /** Only once the files have been adopted. */
    Disk.File receiptFile() {
        return Objects.requireNonNull(receiptFile);
    }

    Disk folder() {
        return folder;
    }

    List<Segment> segments() {
        return kept;
    }

    long highestIndex() {
        return highestIndex;
    }

    private void markTerm(boolean hasTerm) {
        if (hasTerm && hasNoTerm) {
            NoTermMark.remove(folder);
        } else if (!hasTerm && !hasNoTerm) {
            NoTermMark.put(folder);
        }
        hasNoTerm = !hasTerm;
    }

    /** Newest first, so that deleting some of them never leaves a gap. */
    private List<Name> unkept() {
        List<Name> others = new ArrayList<>(names(folder).reversed());
        kept.forEach(segment -> others.remove(segment.name()));
        return others;
    }

    private void readFrom(Segment first, Collection<Name> later) {
        highestIndex = first.header().highestIndex();
        followsBase = highestIndex == log.base().index();
        replay(first);
        for (Name name : later) {
            Segment previous = kept.getLast();
            Segment segment = damage.isEmpty() && name.equals(previous.name().next()) ? open(name) : null;
            if (segment == null || segment.header().previousBytes() != previous.bytes()) {
                damage = damageAfter(previous);
                break;
            }
            replay(segment);
        }
        if (receipt != null && receipt.isBeyond(kept.getLast())) {
            damage = damageAfter(kept.getLast());
        }
        // Entries that a later leader replaced must not be taken for the checkpoint's successors.
        boolean mayBeReplaced = !damage.isEmpty()
                && commitIndex < log.base().index()
                && log.base().term() > 0;
        if (!followsBase || mayBeReplaced) {
            damage = damage.isEmpty() ? "the log ends before the checkpoint" : damage;
            log.truncateAfter(log.base().index());
            kept.clear();
        }
    }

    private void replay(Segment segment) {
        kept.add(segment);
        hardState = segment.header().hardState();
        ending = segment.replay(this::replay);
        if (ending == Segment.Ending.DAMAGE) {
            damage = damageAfter(segment);
        }
    }

    private void replay(Segment.Write write) {
        hardState = write.hardState();
        commitIndex = Math.max(commitIndex, write.commitIndex());
        for (LogEntry entry : write.entries()) {
            highestIndex = Math.max(highestIndex, entry.index());
            if (entry.index() <= log.base().index()) {
                followsBase = entry.position().equals(log.base());
                log.truncateAfter(log.base().index());
            } else if (entry.index() <= log.lastIndex() + 1) {
                log.put(entry);
            } else {
                followsBase = false;
            }
        }
    }

    private @Nullable Segment open(Name name) {
        Segment segment = Segment.open(folder, name, group);
        if (segment != null) {
            opened.add(scope.own(segment));
        }
        return segment;
    }

    private static String damageAfter(Segment segment) {
        return "the log is damaged after byte " + segment.bytes() + " of " + segment.name();
    }

    private static List<Name> names(Disk folder) {
        return folder.list().stream()
                .map(Name::parse)
                .filter(Objects::nonNull)
                .sorted()
                .toList();
    }
}
