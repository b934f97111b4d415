package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Sender;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.LabelId;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes a holder's references to {@linkplain dev.vatline.wire.Act.Kin kindred} objects keep one order, and break together.
 *
 * <p>Ann holds two lane objects, calls the first, and then the second. Her second handle takes the first one's fence, as though
 * she had been given the second object again by the first one's way. So if the two lead to different kernels, an ordinary splice joins them.
 *
 * <p>A holder's entries of one kin are a list, which moves with them. The last is the one that was called last, and the table here
 * is only an index to it. The last one's fence covers the others' calls. The exception is a run of entries from before version 6, which
 * were let go and so could follow nothing. They stand just before the last, {@linkplain Member#hasUnnamed marked}, until a call follows them.
 */
public final class Kin {
    /** An entry's place in its list. */
    static final class Member {
        long previous = Names.NONE;
        long next = Names.NONE;

        /** Whether its vat has asked for a new reference while it held this one. */
        boolean isReplaced;

        /** Whether calls have gone to its object through a promise or before it had a kin, and no call that names its {@link Sender} has followed them. */
        boolean hasUnnamed;

        /** The same, of another member's object. */
        boolean followsUnnamed;

        /** Whether it was broken when its holder renewed the lane. */
        boolean hasOldBreak;

        void write(Encoder out) {
            out.name(previous)
                    .name(next)
                    .flag(isReplaced)
                    .flag(hasUnnamed)
                    .flag(followsUnnamed)
                    .flag(hasOldBreak);
        }

        static Member read(Decoder in) {
            Member member = new Member();
            member.previous = in.name();
            member.next = in.name();
            member.isReplaced = in.flag();
            member.hasUnnamed = in.flag();
            member.followsUnnamed = in.flag();
            member.hasOldBreak = in.flag();
            return member;
        }

        void succeed(Member last) {
            followsUnnamed |= last.hasUnnamed || last.followsUnnamed;
            last.hasUnnamed = false;
            last.followsUnnamed = false;
        }
    }

    private final Table<Entry> entries;
    private final Table<Long> lasts;
    private final Handles handles;

    Kin(Store store, Table<Entry> entries, Handles handles) {
        this.entries = entries;
        this.handles = handles;
        lasts = store.table(Space.KIN, (name, out) -> out.name(name), Decoder::name);
    }

    boolean isEmpty() {
        return lasts.size() == 0;
    }

    /**
     * Gives an entry its kin, unless it has it. One that comes after a break is whole, since asking again is how a caller says that
     * later calls may go on. A place and a host keep no order, and only pass the label on.
     */
    public void add(long holder, Entry entry, LabelId label) {
        if (entry.handle.kin != null) {
            return;
        }
        entry.handle.kin = label;
        if (Names.isPromise(holder) || Names.isSystemVat(holder)) {
            return;
        }
        entry.member = new Member();
        Entry last = lastOf(holder, label);
        if (last == null) {
            append(holder, entry, null);
        } else if (breakOf(last) == null) {
            insert(holder, entry, last);
        } else {
            noteOldBreaks(holder, last);
            followUnordered(holder, entry, last);
            if (!handles.followsLoss(last)) {
                takeFence(entry, last);
            }
            append(holder, entry, last);
        }
    }

    /**
     * The same, for an entry from before cluster version 6, which may have calls under way. Nothing says whether its holder's others
     * are its renewals, so a break that it has already stays its own.
     */
    void addOld(long holder, Entry entry, LabelId label) {
        entry.handle.kin = label;
        if (Names.isPromise(holder) || Names.isSystemVat(holder)) {
            return;
        }
        entry.member = new Member();
        entry.member.hasOldBreak = breakOf(entry) != null;
        entry.member.hasUnnamed = handles.unpassed(entry.handle).length > 0;
        Entry last = lastOf(holder, label);
        if (last == null) {
            append(holder, entry, null);
        } else if (!entry.member.hasOldBreak
                && (memberOf(last).hasOldBreak || (breakOf(last) == null && !last.isUsable() && entry.isUsable()))) {
            followUnordered(holder, entry, last);
            followIfUsable(entry, last);
            append(holder, entry, last);
        } else {
            followIfUsable(last, entry);
            insert(holder, entry, last);
        }
    }

    /** Puts an entry before the last, and before those that the last does not follow. */
    private void insert(long holder, Entry entry, Entry last) {
        List<Entry> unordered = unordered(holder, last);
        Entry next = unordered.isEmpty() ? last : unordered.getLast();
        link(find(holder, memberOf(next).previous), entry);
        link(entry, next);
    }

    private void followUnordered(long holder, Entry entry, Entry last) {
        for (Entry earlier : unordered(holder, last)) {
            if (!earlier.equals(entry)) {
                followIfUsable(entry, earlier);
            }
        }
    }

    /** The entries just before the last whose calls nothing follows yet, from the nearest. */
    private List<Entry> unordered(long holder, Entry last) {
        List<Entry> run = new ArrayList<>(0);
        for (long name = memberOf(last).previous; name != Names.NONE; ) {
            Member member = memberOf(Objects.requireNonNull(entries.peek(holder, name)));
            if (!member.hasUnnamed || member.hasOldBreak) {
                break;
            }
            run.add(Objects.requireNonNull(find(holder, name)));
            name = member.previous;
        }
        return run;
    }

    private void followIfUsable(Entry later, Entry earlier) {
        if (later.isUsable() && !handles.followsLoss(earlier)) {
            takeFence(later, earlier);
            memberOf(later).succeed(memberOf(earlier));
        }
    }

    /** Comes before the splice behind a holder's calls on a promise, which has settled to this entry's object. */
    void beforeSplice(long holder, Entry entry) {
        beforeSend(holder, entry);
        if (entry.member != null) {
            entry.member.hasUnnamed = true;
        }
    }

    /** For a call that is sent through an entry. */
    static @Nullable Sender takeSender(long holder, Entry entry) {
        if (entry.member == null) {
            return null;
        }
        Sender sender = new Sender(holder, entry.member.followsUnnamed);
        entry.member.hasUnnamed = false;
        entry.member.followsUnnamed = false;
        return sender;
    }

    /**
     * Comes before a call through an entry. An idle one can break by itself, as when its way to its object is lost. No later call may
     * run in this one's place, so its kin break too, unless they have been renewed since.
     */
    void beforeSend(long holder, Entry entry) {
        if (entry.member == null) {
            return;
        }
        Outcome.Failure broken = breakOf(entry);
        if (broken == null) {
            entry.member.hasOldBreak = false;
            follow(holder, entry);
        } else if (!entry.member.hasOldBreak && entry.member.next != Names.NONE) {
            Entry last = Objects.requireNonNull(lastOf(holder, labelOf(entry)));
            last.cut = last.cut == null ? broken : last.cut;
        }
    }

    /** Comes before an entry is renewed. */
    void beforeRenewal(long holder, Entry entry) {
        if (entry.member == null) {
            return;
        }
        Entry last = Objects.requireNonNull(lastOf(holder, labelOf(entry)));
        if (breakOf(last) != null) {
            noteOldBreaks(holder, last);
        }
        entry.member.hasOldBreak = false;
        follow(holder, entry);
    }

    private void noteOldBreaks(long holder, Entry last) {
        for (Entry entry = last; entry != null; entry = find(holder, memberOf(entry).previous)) {
            memberOf(entry).hasOldBreak = breakOf(entry) != null;
        }
    }

    /** Has an entry follow all that its holder has sent to its kin, and break if that has. */
    private void follow(long holder, Entry entry) {
        if (entry.member == null) {
            return;
        } else if (entry.member.next == Names.NONE) {
            followUnordered(holder, entry, entry);
            return;
        }
        Entry last = Objects.requireNonNull(lastOf(holder, labelOf(entry)));
        followUnordered(holder, entry, last);
        takeFence(entry, last);
        entry.member.succeed(memberOf(last));
        entry.cut = entry.cut == null ? last.cut : entry.cut;
        link(find(holder, entry.member.previous), find(holder, entry.member.next));
        append(holder, entry, last);
    }

    /** The usable reference of a kin that a vat has called last and has not replaced, or {@link Names#NONE}. */
    long findUsable(long vat, LabelId label) {
        Long last = lasts.peek(vat, label.slot());
        for (long name = last == null ? Names.NONE : last; name != Names.NONE; ) {
            Entry entry = Objects.requireNonNull(entries.peek(vat, name));
            if (entry.isUsable() && !memberOf(entry).isReplaced && label.equals(entry.handle.kin)) {
                return name;
            }
            name = memberOf(entry).previous;
        }
        return Names.NONE;
    }

    /** Follows a vat's request for a new reference. Those that it holds are not found again. */
    void replaceAll(long vat, LabelId label) {
        for (Entry entry = lastOf(vat, label); entry != null; entry = find(vat, memberOf(entry).previous)) {
            memberOf(entry).isReplaced |= entry.isUsable();
        }
    }

    /** An entry goes once its frames have passed, so the others need only its break. */
    void remove(long holder, Entry entry) {
        if (entry.member == null) {
            return;
        }
        Entry previous = find(holder, entry.member.previous);
        Entry next = find(holder, entry.member.next);
        link(previous, next);
        if (next != null) {
            return;
        } else if (previous == null) {
            lasts.remove(holder, labelOf(entry).slot());
        } else {
            lasts.put(holder, labelOf(entry).slot(), previous.handle.name);
            memberOf(previous).succeed(entry.member);
            previous.cut = previous.cut == null ? breakOf(entry) : previous.cut;
        }
    }

    /** Follows the copying of a moving vat's entries, which arrive in any order. */
    void replaceCopy(long vat, @Nullable Entry before, @Nullable Entry after) {
        if (before != null
                && before.member != null
                && Objects.equals(lasts.peek(vat, labelOf(before).slot()), before.handle.name)) {
            lasts.remove(vat, labelOf(before).slot());
        }
        if (after != null && after.member != null && after.member.next == Names.NONE) {
            lasts.put(vat, labelOf(after).slot(), after.handle.name);
        }
    }

    private void takeFence(Entry entry, Entry last) {
        long[] fence = handles.unpassed(last.handle);
        if (fence.length > 0) {
            handles.join(entry.handle, new Copy.OfObject(entry.handle.name, last.handle.home, 0, fence));
        }
    }

    private Outcome.@Nullable Failure breakOf(Entry entry) {
        return entry.cut == null && handles.followsLoss(entry) ? Errors.stranded() : entry.cut;
    }

    private void append(long holder, Entry entry, @Nullable Entry last) {
        link(last, entry);
        link(entry, null);
        lasts.put(holder, labelOf(entry).slot(), entry.handle.name);
    }

    private static void link(@Nullable Entry first, @Nullable Entry second) {
        if (first != null) {
            memberOf(first).next = second == null ? Names.NONE : second.handle.name;
        }
        if (second != null) {
            memberOf(second).previous = first == null ? Names.NONE : first.handle.name;
        }
    }

    private @Nullable Entry lastOf(long holder, LabelId label) {
        Long name = lasts.peek(holder, label.slot());
        return name == null ? null : find(holder, name);
    }

    private @Nullable Entry find(long holder, long name) {
        return name == Names.NONE ? null : Objects.requireNonNull(entries.edit(holder, name));
    }

    private static Member memberOf(Entry entry) {
        return Objects.requireNonNull(entry.member);
    }

    private static LabelId labelOf(Entry entry) {
        return Objects.requireNonNull(entry.handle.kin);
    }
}
