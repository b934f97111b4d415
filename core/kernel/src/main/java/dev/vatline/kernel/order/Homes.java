package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.link.Abandonments;
import dev.vatline.kernel.link.Aliases;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What this kernel knows of where vats have gone. Any kernel can find any object from its name: the object's maker knows
 * its vat, and the vat's maker, its <em>birth kernel</em>, knows where it is. A kernel that a vat only passed through keeps
 * nothing. The first surviving kernel <em>stands in</em> for a birth kernel that has been abandoned.
 */
public final class Homes {
    /** No kernel. */
    public static final int NOWHERE = -1;

    private static final int MOST_HINTS = 1 << 14;

    /** A vat that has moved: at its home, at its birth kernel, and at the kernel that it is leaving. */
    static final class Whereabouts {
        final int kernel;

        /** The frame that starts it there, which all others must follow, if this kernel sent that. */
        long cut = Position.NONE;

        /** These three are kept at its home. Objects outlive a vat that has ended. */
        long objects;

        boolean isSettled;
        long earliestMillis;

        /** The version of its program that it came with, until this kernel is seen not to be behind that. */
        String version = "";

        Whereabouts(int kernel) {
            this.kernel = kernel;
        }

        void write(Encoder out) {
            out.number(kernel).name(cut).number(objects).flag(isSettled).number(earliestMillis);
            out.text(version);
        }

        static Whereabouts read(Decoder in) {
            Whereabouts row = new Whereabouts(in.count());
            row.cut = in.name();
            row.objects = in.number();
            row.isSettled = in.flag();
            row.earliestMillis = in.number();
            row.version = in.text();
            return row;
        }
    }

    private final int self;

    private final Mailboxes mailboxes;
    private final Abandonments abandonments;
    private final Aliases aliases;
    private final Table<Whereabouts> vats;
    private final Table<Long> departed;
    private final Table<Integer> redirects;
    private final Table<Boolean> ahead;

    /** Where objects were last heard to be. This is not stored: a wrong or missing hint only costs a detour. */
    private final Map<Long, Integer> hints = new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Long, Integer> eldest) {
            return size() > MOST_HINTS;
        }
    };

    /** Objects and vats whose makers must be told that they are gone, before the step ends. */
    private final Deque<Long> gone = new ArrayDeque<>();

    Homes(Store store, Mailboxes mailboxes, Abandonments abandonments, Aliases aliases) {
        this.aliases = aliases;
        this.abandonments = abandonments;

        self = store.kernel();
        this.mailboxes = mailboxes;
        vats = store.table(Space.WHEREABOUTS, Whereabouts::write, Whereabouts::read);
        departed = store.table(Space.DEPARTED_OBJECTS, (vat, out) -> out.name(vat), Decoder::name);
        redirects = store.table(Space.REDIRECTS, (home, out) -> out.number(home), Decoder::count);
        ahead = store.table(Space.VATS_AHEAD, (always, out) -> out.flag(always), Decoder::flag);
    }

    /** This kernel if the vat is here, or else the one to ask next. */
    public int kernelOf(long vat) {
        Whereabouts row = vats.peek(vat, 0);
        if (row != null) {
            return aliases.of(row.kernel);
        }
        int maker = makerOf(vat);
        if (maker == self) {
            return maker;
        }
        // A vat that the stand-in does not know of is lost, or has ended.
        int recorder = recorderOf(vat);
        return recorder == self ? maker : recorder;
    }

    /** The kernel that is told of a vat's moves and of its end: its birth kernel, or the stand-in once that has been given up. */
    public int recorderOf(long vat) {
        return birthKernelUnless(abandonments::isRepaired, vat);
    }

    /** The kernel whose host takes a vat's directory requests. They keep their order because no move changes it. */
    public int directoryKernelOf(long vat) {
        if (!abandonments.has(makerOf(vat))) {
            return Names.maker(vat);
        }
        return birthKernelUnless(abandonments::has, vat);
    }

    private int birthKernelUnless(IntPredicate isLost, long vat) {
        int kernel = makerOf(vat);
        for (int next = 0; isLost.test(kernel) || aliases.of(kernel) != kernel; next++) {
            kernel = next;
        }
        return kernel;
    }

    public boolean isHere(long vat) {
        return kernelOf(vat) == self;
    }

    /** Whether a vat that is here has come from another kernel, even if it was made in this one. */
    public boolean hasMoved(long vat) {
        return vats.peek(vat, 0) != null;
    }

    /** The time of a vat's turn, which is never before one that it had in another kernel. */
    public long timeOf(long vat, long nowMillis) {
        Whereabouts row = vats.peek(vat, 0);
        return row == null ? nowMillis : Math.max(nowMillis, row.earliestMillis);
    }

    /** The version of its program that a vat ran before it moved here, or empty if that no longer matters. */
    public String versionOf(long vat) {
        Whereabouts row = vats.peek(vat, 0);
        return row == null ? "" : row.version;
    }

    public void forgetVersion(long vat) {
        Objects.requireNonNull(vats.edit(vat, 0)).version = "";
    }

    /** Notes that a vat's version still matters. */
    public void noteAhead(long vat) {
        if (ahead.peek(vat, 0) == null) {
            ahead.put(vat, 0, true);
        }
    }

    /** The vats that have been noted since the last call. Some may have left or ended. */
    public long[] takeAhead() {
        long[] noted = ahead.allKeys().stream().mapToLong(Key::major).toArray();
        for (long vat : noted) {
            ahead.remove(vat, 0);
        }
        return noted;
    }

    public void arrive(long vat, long objects, long earliestMillis, String version) {
        Whereabouts row = new Whereabouts(self);
        row.version = version;
        row.objects = objects;
        row.earliestMillis = earliestMillis;
        vats.put(vat, 0, row);
    }

    /** Notes that all that a vat sent from its last kernel has passed. */
    public void settle(long vat) {
        Objects.requireNonNull(vats.edit(vat, 0)).isSettled = true;
        removeIfOver(vat);
    }

    /** Sends a vat's frames to another kernel from now on, behind the one at {@code cut}. */
    public void point(long vat, int kernel, long cut) {
        Whereabouts row = new Whereabouts(kernel);
        row.cut = cut;
        vats.put(vat, 0, row);
    }

    /** Leaves it to the birth kernel to find a vat that has left. */
    public void stopPointing(long vat) {
        if (recorderOf(vat) != self) {
            vats.remove(vat, 0);
        }
    }

    void repoint(Repair.Repoint repair) {
        Whereabouts row = vats.peek(repair.vat(), 0);
        if (repair.from() != (row == null ? Names.maker(repair.vat()) : aliases.of(row.kernel))) {
            return;
        }
        if (repair.to() == Names.maker(repair.vat())) {
            vats.remove(repair.vat(), 0);
        } else {
            point(repair.vat(), repair.to(), Position.NONE);
        }
    }

    /** Remembers the vat of an object that has left, if it was made here or its maker can no longer be asked. */
    public void noteDeparted(long object, long vat) {
        if (makerOf(object) == self || abandonments.has(Names.maker(object))) {
            departed.put(object, 0, vat);
        }
    }

    /** Forgets a vat that moved here, if it has ended and nothing can be sent to it any more. */
    public void removeIfOver(long vat) {
        Whereabouts row = vats.peek(vat, 0);
        if (row != null && row.isSettled && row.objects == 0 && !mailboxes.isOpen(vat)) {
            noteGone(vat);
        }
    }

    /** Whether no vat is away from here, none has come, and no number is an alias. */
    boolean isEmpty() {
        return vats.size() == 0 && departed.size() == 0 && aliases.isEmpty();
    }

    boolean isSettled(long vat) {
        Whereabouts row = vats.peek(vat, 0);
        return row == null || row.isSettled;
    }

    /** What a frame for a vat must follow, at {@link #kernelOf} it. */
    long[] fenceOf(long vat) {
        Whereabouts row = vats.peek(vat, 0);
        return row == null || aliases.of(row.kernel) != row.kernel ? Fence.NONE : Fence.of(row.cut);
    }

    long vatOfDeparted(long object) {
        return Objects.requireNonNullElse(departed.peek(object, 0), Names.NONE);
    }

    void objectMade(long vat) {
        Whereabouts row = vats.edit(vat, 0);
        if (row != null) {
            row.objects++;
        }
    }

    void objectCollected(long object, long vat) {
        Whereabouts row = vats.edit(vat, 0);
        if (row != null) {
            row.objects--;
            noteGone(object);
            removeIfOver(vat);
        }
    }

    void forget(long name) {
        (Names.kind(name) == Names.Kind.OBJECT ? departed : vats).remove(name, 0);
    }

    @Nullable
    Long takeGone() {
        return gone.poll();
    }

    void learn(long object, int home) {
        hints.put(object, home);
    }

    /** An old hint could turn a handle to a kernel whose only way on is lost. No survey sees hints, so they must go. */
    void forgetHints() {
        hints.clear();
    }

    boolean hasRedirects() {
        return redirects.size() > 0;
    }

    /**
     * As {@link #learn}, for a hint that no detour could bring again. An abandoned home says that the object is nowhere. If
     * its maker is abandoned too, its frames are refused without any row.
     */
    void remember(long object, int home) {
        learn(object, home);
        if (abandonments.has(home) && abandonments.has(Names.maker(object))) {
            redirects.remove(object, 0);
            departed.remove(object, 0);
        } else {
            redirects.put(object, 0, home);
        }
    }

    /**
     * The next kernel on the way to an object. If that has been abandoned, its repair may have said where the object is.
     * What the repair of an earlier loss said may lead to a kernel that the object has left, and from there back here.
     */
    int avoidAbandoned(int next, long object) {
        Integer found = abandonments.isRepaired(next) ? redirects.peek(object, 0) : null;
        return found == null || aliases.of(found) == self ? next : aliases.of(found);
    }

    int hint(long object) {
        Integer home = hints.isEmpty() ? null : hints.get(object);
        return home != null ? home : Objects.requireNonNullElse(redirects.peek(object, 0), NOWHERE);
    }

    /** The kernel that made a name, or the one that its number stands for. */
    int makerOf(long name) {
        return aliases.of(Names.maker(name));
    }

    /** The kernel that must be told when an object or a vat that has moved is gone. */
    int keeperOf(long name) {
        return Names.kind(name) == Names.Kind.OBJECT ? makerOf(name) : recorderOf(name);
    }

    private void noteGone(long name) {
        forget(name);
        if (keeperOf(name) != self) {
            gone.add(name);
        }
    }
}
