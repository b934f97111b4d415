package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Every holder's c-list: the names that it may use. A holder is a vat, or a place whose value contains references.
 *
 * <p>An entry stays while something of its holder's mentions it. Whatever may have lost its last mention is noted here,
 * and {@link Retirement} looks at it when the step is over, so that the order of changes within a step does not matter.
 */
public final class CLists {
    private static final long[] NO_NAMES = {};

    /** How many entries there are of each kind. */
    public record Sizes(long objects, long unresolved, long settled) {}

    /** Hears of an entry that has just been given its outcome. */
    public interface SettledListener {
        void settled(long holder, long promise);
    }

    public SettledListener whenSettled = (holder, promise) -> {};

    public final Kin kin;
    public final Labels labels;

    final Drops drops = new Drops(this::addLot);

    private final Store store;
    private final Handles handles;
    private final Table<Entry> entries;
    private final FenceNotes fences;
    private final Table<Sizes> sizes;
    private final Deque<Key> doubtful = new ArrayDeque<>();
    private long objects;
    private long settled;

    /** The unresolved promises that have no row, since a step stands for each. */
    private long implied;

    public CLists(Store store, Links links, Handles handles) {
        this.store = store;
        this.handles = handles;
        entries = store.table(Space.ENTRIES, Entry::write, handles::readEntry);
        fences = new FenceNotes(store, links, entries);
        entries.attach(fences);
        kin = new Kin(store, entries, handles);
        labels = new Labels(store, this, entries, handles, kin);
        sizes = store.table(
                Space.ENTRY_COUNTS,
                (it, out) -> out.number(it.objects).number(it.unresolved).number(it.settled),
                in -> new Sizes(in.number(), in.number(), in.number()));
        Sizes stored = storedSizes();
        objects = stored.objects;
        settled = stored.settled;
        implied = stored.unresolved + objects + settled - entries.size();
    }

    public @Nullable Entry peek(long holder, long name) {
        return entries.peek(holder, name);
    }

    /** Reads an entry if it is in memory, to have it in the processor's cache. */
    public long touch(long holder, long name) {
        Entry entry = entries.cached(holder, name);
        return entry == null ? 0 : entry.mentions + entry.note + entry.handle.weight;
    }

    /** A promise's outcome, if the holder has it and has been told. */
    public @Nullable Outcome outcome(long holder, long promise) {
        Entry entry = entries.peek(holder, promise);
        return entry == null ? null : entry.outcome;
    }

    /** Whether the holder has been told a promise's outcome, and its entry has not changed in this batch. */
    public boolean isSealedAsSettled(long holder, long promise) {
        return outcome(holder, promise) != null && !entries.hasChanged(holder, promise);
    }

    public @Nullable Entry edit(long holder, long name) {
        return entries.edit(holder, name);
    }

    /** An entry to change. If the holder has no grip on the name, it must be a host or one of this kernel's objects. */
    public Entry use(long holder, long name) {
        Entry entry = entries.edit(holder, name);
        if (Names.isPromise(name) || (entry != null && entry.handle.weight > 0)) {
            return Objects.requireNonNull(entry);
        }
        return adopt(holder, handles.mint(name, Fence.NONE));
    }

    /** Up to {@code limit} of a holder's names, from {@code first} up. */
    public long[] names(long holder, long first, int limit) {
        return entries.minors(holder, first, limit);
    }

    public void mention(long holder, long name) {
        use(holder, name).mentions++;
    }

    public void mention(long holder, long[] names) {
        for (long name : names) {
            mention(holder, name);
        }
    }

    public void unmention(long holder, long name) {
        Entry entry = entries.edit(holder, name);
        if (entry != null && (--entry.mentions == 0 || entry.mayLoop)) {
            doubt(holder, name);
        }
    }

    public void unmention(long holder, long[] names) {
        for (long name : names) {
            drop(holder, name);
        }
    }

    /**
     * Replaces the mentions of one saved value with those of another, and touches only the entries that differ.
     *
     * @param owner the object that saves it. An object does not keep itself alive.
     */
    public void replace(long holder, long owner, @Nullable Value before, @Nullable Value after) {
        long[] gone = before == null ? NO_NAMES : before.references();
        long[] come = after == null ? NO_NAMES : after.references();
        if (Arrays.equals(gone, come)) {
            return;
        }
        gone = sorted(gone);
        come = sorted(come);
        for (int g = 0, c = 0; g < gone.length || c < come.length; ) {
            if (g < gone.length && gone[g] == owner) {
                g++;
            } else if (c < come.length && come[c] == owner) {
                c++;
            } else if (c == come.length || (g < gone.length && gone[g] < come[c])) {
                drop(holder, gone[g++]);
            } else if (g == gone.length || come[c] < gone[g]) {
                mention(holder, come[c++]);
            } else {
                g++;
                c++;
            }
        }
    }

    /** Whether this step may still take so many mentions away itself. */
    public boolean canDrop(int mentions) {
        return drops.hasRoomFor(mentions);
    }

    public void countImplied(int change) {
        implied += change;
    }

    /** Gives a row to an entry that a step has stood for. */
    public void addImplied(long vat, Entry entry) {
        implied--;
        entries.add(vat, entry.handle.name, entry);
    }

    public Sizes sizes() {
        return new Sizes(objects, entries.size() + implied - objects - settled, settled);
    }

    /** Stores the sizes and the fences. No entry may change between this and the flush. */
    public void seal() {
        fences.seal();
        if (!sizes().equals(storedSizes())) {
            sizes.put(0, 0, sizes());
        }
    }

    Entry adopt(long holder, Copy.OfObject copy) {
        Entry entry = entries.edit(holder, copy.name());
        boolean isHeldWithoutKin = entry != null && entry.handle.kin == null;
        if (entry == null) {
            entry = add(holder, handles.open(new Handle(copy.name(), copy.home(), Fence.NONE, 0)));
            handles.restoreStranded(holder, entry);
        } else if (entry.mentions == 0) {
            doubt(holder, copy.name());
        }
        handles.join(entry.handle, copy);
        if (copy.kin() != null && isHeldWithoutKin) {
            kin.addOld(holder, entry, copy.kin());
        } else if (copy.kin() != null) {
            kin.add(holder, entry, copy.kin());
        }
        return entry;
    }

    Entry add(long holder, Handle handle) {
        objects += Names.isPromise(handle.name) ? 0 : 1;
        doubt(holder, handle.name);
        Entry entry = new Entry(handle);
        entry.sinceMillis = store.timeMillis();
        return entries.add(holder, handle.name, entry);
    }

    void markSettled(long holder, Entry entry, Outcome outcome) {
        entry.outcome = outcome;
        settled++;
        mention(holder, outcome.references());
        labels.handOver(holder, entry);
        whenSettled.settled(holder, entry.handle.name);
        doubt(holder, entry.handle.name);
    }

    void remove(long holder, Entry entry) {
        labels.remove(holder, entry);
        kin.remove(holder, entry);
        entries.remove(holder, entry.handle.name);
        fences.forget(holder, entry);
        objects -= Names.isPromise(entry.handle.name) ? 0 : 1;
        if (entry.outcome != null) {
            settled--;
            unmention(holder, entry.outcome.references());
        }
    }

    /** Replaces or removes an entry of a vat that does not run here. Nothing else changes with it. */
    void putCopy(long vat, long name, @Nullable Entry entry) {
        Entry before = entries.remove(vat, name);
        if (before != null) {
            fences.forget(vat, before);
        }
        count(before, -1);
        labels.replaceCopy(vat, before, entry);
        kin.replaceCopy(vat, before, entry);
        if (entry != null) {
            count(entries.add(vat, name, entry), 1);
        }
    }

    void doubt(long holder, long name) {
        doubtful.add(new Key(holder, name));
    }

    @Nullable
    Key takeDoubtful() {
        if (doubtful.isEmpty()) {
            drops.closeLot();
        }
        return doubtful.poll();
    }

    private void drop(long holder, long name) {
        if (!drops.putsOff(holder, name)) {
            unmention(holder, name);
        }
    }

    /** The names are counted as mentioned already. */
    private void addLot(long holder, long[] names) {
        Handle handle = new Handle(store.fresh(Names.Kind.PROMISE), store.kernel(), Fence.NONE, 0);
        add(holder, handle).outcome = new Outcome.Data(Value.EMPTY.withReferences(names));
        settled++;
    }

    private void count(@Nullable Entry entry, int change) {
        objects += entry == null || Names.isPromise(entry.handle.name) ? 0 : change;
        settled += entry == null || entry.outcome == null ? 0 : change;
    }

    private Sizes storedSizes() {
        return Objects.requireNonNullElse(sizes.peek(0, 0), new Sizes(0, 0, 0));
    }

    private static long[] sorted(long[] names) {
        return names.length < 2 ? names : Arrays.stream(names).sorted().toArray();
    }
}
