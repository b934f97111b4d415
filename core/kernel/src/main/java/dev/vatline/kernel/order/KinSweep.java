package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.link.Abandonments;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.wire.Act;
import dev.vatline.wire.LabelId;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A kernel's part in the last step of the raise to version 7: each entry of an object in {@link OldKin} joins its holder's others. */
public final class KinSweep {
    private static final int PAGE_KEYS = 2000;
    private static final int PAGE_ENTRIES = 100;

    /** The rows of {@link #progress}. */
    private static final int RAISE = 0;

    private static final int NEXT_ENTRY = 1;

    private static final Key FIRST = new Key(0, 0);

    /** Whether a vat is leaving or arriving, so that some of its entries may be in another kernel. */
    public LongPredicate isMoving = _ -> false;

    private final Store store;
    private final OldKin old;
    private final CLists clists;
    private final Homes homes;
    private final Abandonments abandonments;
    private final Table<Key> progress;
    private final Table<Boolean> arrived;

    KinSweep(Store store, OldKin old, CLists clists, Homes homes, Abandonments abandonments) {
        this.homes = homes;
        this.abandonments = abandonments;
        this.store = store;
        this.old = old;
        this.clists = clists;
        progress = store.table(
                Space.KIN_SWEEP,
                (key, out) -> out.number(key.major()).number(key.minor()),
                in -> new Key(in.number(), in.number()));
        arrived = store.table(Space.ARRIVED_KIN, (it, out) -> out.flag(it), Decoder::flag);
    }

    public void beginRaise() {
        progress.put(RAISE, 0, FIRST);
    }

    public void endRaise() {
        progress.remove(RAISE, 0);
    }

    /** Whether this kernel has come from an earlier version, and has yet to hear that every kernel has been swept. */
    public boolean isRaising() {
        return progress.peek(RAISE, 0) != null;
    }

    /** Any kernel on the way to one of a kin must find the others, as after a {@link Survey}. */
    public void learn(Act.LearnKin news) {
        if (old.add(news.object(), news.label())) {
            progress.put(NEXT_ENTRY, 0, FIRST);
        }
        if (abandonments.has(Names.maker(news.object())) && !abandonments.has(news.home())) {
            homes.remember(news.object(), news.home());
        }
    }

    /** Whether this kernel has been raised, and has swept for all that it has learned. */
    public boolean isDone() {
        return store.version() >= Versions.V7 && progress.peek(NEXT_ENTRY, 0) == null;
    }

    /** Takes the next page. It goes no further than an entry that it must change and cannot yet. */
    public void sweep() {
        Key from = progress.peek(NEXT_ENTRY, 0);
        if (from == null) {
            return;
        }
        List<Key> keys = store.tableOf(Space.ENTRIES).keys(from, Key.END, PAGE_KEYS);
        int changed = 0;
        for (Key key : keys) {
            LabelId label = old.of(key.minor());
            if (label == null || Objects.requireNonNull(clists.peek(key.major(), key.minor())).handle.kin != null) {
                continue;
            }
            if (isMoving.test(key.major()) || changed++ == PAGE_ENTRIES) {
                progress.put(NEXT_ENTRY, 0, key);
                return;
            }
            clists.kin.addOld(key.major(), Objects.requireNonNull(clists.edit(key.major(), key.minor())), label);
        }
        if (keys.size() < PAGE_KEYS) {
            progress.remove(NEXT_ENTRY, 0);
        } else {
            progress.put(NEXT_ENTRY, 0, keys.getLast());
        }
    }

    /** Comes before an entry of a moving vat is stored or removed. It can join no list yet, since the rest may be on its way. */
    void beforeCopy(long vat, long name, @Nullable Entry entry) {
        if (entry != null && entry.handle.kin == null) {
            entry.handle.kin = old.of(name);
        }
        if (entry != null && entry.handle.kin != null && entry.member == null) {
            arrived.put(vat, name, true);
        } else {
            arrived.remove(vat, name);
        }
    }

    /** Comes before each of a vat's steps, and returns whether it has taken that step for a page of such entries. */
    public boolean catchUp(long vat) {
        if (arrived.size() == 0) {
            return false;
        }
        long[] names = arrived.minors(vat, 0, PAGE_ENTRIES);
        for (long name : names) {
            arrived.remove(vat, name);
            Entry entry = clists.edit(vat, name);
            if (entry != null && entry.handle.kin != null && entry.member == null) {
                clists.kin.addOld(vat, entry, entry.handle.kin);
            }
        }
        return names.length > 0;
    }
}
