package dev.vatline.values.directory;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Adds to one part of the audit log, and bounds it by age and by size. Each holder has a share for each action, and an action that has no room in
 * its share is refused. Only the keepers' copies, and entries past their first 90 days, are pushed out, oldest first. One note then counts those. New entries do all the trimming, a few
 * rows each, so it needs no timer and a wrong clock cannot empty the log.
 */
public record AuditRetention(Store store) {
    public static final long SHARE_BYTES = 16 << 20;

    /** The action of a note. Its subject is the action of the entries that it stands for. */
    public static final String DROPPED = "dropped";

    /** Applications end vats as they make them, so the recent entries of that action may take far more than a share. */
    private static final long RECENT_END_BYTES = 1 << 30;

    private static final Duration RECENT = Duration.ofDays(90);
    private static final long KEPT_MILLIS = Duration.ofDays(3653).toMillis();
    private static final Key FIRST = new Key(0, 0);
    private static final int EXPIRED_AT_ONCE = 2;
    private static final int SEARCHED_AT_ONCE = 256;

    /** What an entry counts for its key and its outcome. */
    private static final int ENTRY_BYTES = 64;

    /** The order of the log. No id is negative. */
    public record Key(long timeMillis, long id) {
        private Key next() {
            return new Key(timeMillis, id + 1);
        }

        /** Counts on in the id's lower 32 bits alone, since the others may name a kernel. */
        private Key nextNumber() {
            return new Key(timeMillis, (id >>> Integer.SIZE << Integer.SIZE) | Integer.toUnsignedLong((int) id + 1));
        }

        public boolean isBefore(Key other) {
            return timeMillis == other.timeMillis ? id < other.id : timeMillis < other.timeMillis;
        }
    }

    public record Line(Key key, AuditEntry entry) {}

    /**
     * What one holder's entries of one action take.
     *
     * @param start those before it are not counted: they are an earlier release's, or were made by a clock that was behind
     * @param dropped how many have been pushed out
     * @param note where their note is, if any have
     */
    public record Share(Key start, long bytes, long dropped, Key note) {
        /** One that may have old entries has room. Adding to it pushes those out, or finds that there are none. */
        public boolean hasRoomFor(String action, long moreBytes, long nowMillis) {
            long limit = limitOf(action);
            return bytes + moreBytes <= limit
                    || (moreBytes <= limit && start.timeMillis < nowMillis - RECENT.toMillis());
        }

        private Share from(Key later) {
            return new Share(later, bytes, dropped, note);
        }

        private Share plus(long moreBytes) {
            return new Share(start, bytes + moreBytes, dropped, note);
        }
    }

    /** Where a kernel or the keepers save their part. */
    public interface Store {
        @Nullable
        Line firstFrom(Key key);

        /** Null removes it. */
        void setEntry(Key key, @Nullable AuditEntry entry);

        @Nullable
        Share share(String name);

        /** Null removes it. */
        void setShare(String name, @Nullable Share share);
    }

    public boolean hasRoomFor(AuditEntry entry) {
        Share share = store.share(shareOf(entry));
        return share == null
                ? sizeOf(entry) <= limitOf(entry.action())
                : share.hasRoomFor(entry.action(), sizeOf(entry), entry.timeMillis());
    }

    private static long limitOf(String action) {
        return action.equals("end") ? RECENT_END_BYTES : SHARE_BYTES;
    }

    /** Why an action that has no room is refused. */
    public static String fullness(String action) {
        return ("this holder's entries of `%s` have filled their %d MiB of the audit log. Each makes room once it is %d days old."
                        + " To go on now, use a token of another holder: see `vatline token create --help`")
                .formatted(action, limitOf(action) >> 20, RECENT.toDays());
    }

    /**
     * Where an entry belongs that is filed by its {@linkplain AuditEntry#number number}. Others of its millisecond may have the
     * same number, so it passes over their keys.
     */
    public Key keyFor(Key numbered, AuditEntry entry) {
        Key key = numbered;
        while (isTakenByAnother(key, entry)) {
            key = key.nextNumber();
        }
        return key;
    }

    /** A note has the key of the last entry that it stands for, which may be this one. */
    private boolean isTakenByAnother(Key key, AuditEntry entry) {
        Line there = store.firstFrom(key);
        return there != null
                && there.key.equals(key)
                && !there.entry.action().equals(DROPPED)
                && !there.entry.ending("").equals(entry.ending(""));
    }

    /** It pushes nothing recent out, even if there is no room. Adding under a key again only replaces its entry. */
    public void add(Key key, AuditEntry entry) {
        add(key, entry, false);
    }

    /** As {@link #add}, for an entry that a kernel also keeps a copy of. The copies of all groups count in the same shares. */
    public void addCopy(Key key, AuditEntry entry) {
        add(key, entry, true);
    }

    private void add(Key key, AuditEntry entry, boolean isCopy) {
        Line there = store.firstFrom(key);
        store.setEntry(key, entry);
        if (there == null || !there.key.equals(key)) {
            count(key, entry, isCopy);
            expireBefore(key.timeMillis - KEPT_MILLIS);
        }
    }

    private void count(Key key, AuditEntry entry, boolean isCopy) {
        String name = shareOf(entry);
        Share saved = store.share(name);
        Share share = saved == null ? new Share(new Key(key.timeMillis, 0), 0, 0, FIRST) : saved;
        if (!key.isBefore(share.start)) {
            long keptFromMillis = isCopy ? Long.MAX_VALUE : key.timeMillis - RECENT.toMillis();
            store.setShare(name, trim(name, share.plus(sizeOf(entry)), keptFromMillis));
        }
    }

    /** A search that meets too many entries of other shares goes on at the next addition. */
    private Share trim(String name, Share full, long keptFromMillis) {
        Share share = full;
        for (int rows = 0; rows < SEARCHED_AT_ONCE && share.bytes > SHARE_BYTES; rows++) {
            Line line = store.firstFrom(share.start);
            if (line == null) {
                break;
            }
            if (line.key.timeMillis >= keptFromMillis) {
                return share.from(line.key);
            }
            share = shareOf(line.entry).equals(name) ? drop(line, share) : share.from(line.key.next());
        }
        return share;
    }

    private Share drop(Line line, Share share) {
        if (share.dropped > 0) {
            store.setEntry(share.note, null);
        }
        AuditEntry entry = line.entry;
        long dropped = share.dropped + 1;
        String detail = dropped + " up to this time, to keep the latest " + (SHARE_BYTES >> 20) + " MiB";
        store.setEntry(
                line.key,
                new AuditEntry(entry.timeMillis(), entry.who(), DROPPED, entry.action(), detail, AuditEntry.DONE));
        return new Share(line.key.next(), share.bytes - sizeOf(entry), dropped, line.key);
    }

    private void expireBefore(long timeMillis) {
        for (int rows = 0; rows < EXPIRED_AT_ONCE; rows++) {
            Line oldest = store.firstFrom(FIRST);
            if (oldest == null || oldest.key.timeMillis >= timeMillis) {
                return;
            }
            store.setEntry(oldest.key, null);
            String name = shareOf(oldest.entry);
            Share share = store.share(name);
            if (share != null && !oldest.key.isBefore(share.start)) {
                Share left = share.plus(-sizeOf(oldest.entry));
                store.setShare(name, left.bytes > 0 ? left : null);
            }
        }
    }

    private static String shareOf(AuditEntry entry) {
        return shareOf(entry.action(), entry.who());
    }

    public static String shareOf(String action, String who) {
        return action + ":" + who;
    }

    public static long sizeOf(AuditEntry entry) {
        String words = entry.who() + entry.action() + entry.subject() + entry.detail();
        return ENTRY_BYTES + (long) words.getBytes(StandardCharsets.UTF_8).length;
    }
}
