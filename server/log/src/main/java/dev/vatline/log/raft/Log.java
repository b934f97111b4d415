package dev.vatline.log.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;

/** The entries that a replica has, synced or not. It only remembers: its writer makes them durable. */
public final class Log {
    private final ArrayList<LogEntry> entries = new ArrayList<>();
    private final ArrayDeque<Members> memberships = new ArrayDeque<>();
    private LogPosition base;

    /** An empty log that follows {@code base}. */
    public Log(LogPosition base, Members members) {
        this.base = base;
        memberships.add(members);
    }

    /** The position before the first entry. */
    public LogPosition base() {
        return base;
    }

    public long lastIndex() {
        return base.index() + entries.size();
    }

    public LogPosition last() {
        return position(lastIndex());
    }

    /** For an index from the base's to the last. */
    public LogPosition position(long index) {
        return index == base.index() ? base : entry(index).position();
    }

    public boolean holds(LogPosition position) {
        long index = position.index();
        return index >= base.index() && index <= lastIndex() && position(index).equals(position);
    }

    public LogEntry entry(long index) {
        return entries.get((int) (index - base.index() - 1));
    }

    /** The members as the last entry leaves them. Raft uses these at once, committed or not. */
    public Members members() {
        return memberships.getLast();
    }

    public Members membersAt(long index) {
        Members found = memberships.getFirst();
        for (Members members : memberships) {
            found = members.index() <= index ? members : found;
        }
        return found;
    }

    /** Adds an entry in place of any at its index or after. */
    public void put(LogEntry entry) {
        truncateAfter(entry.index() - 1);
        entries.add(entry);
        if (entry.kind() == LogEntry.Kind.MEMBERS) {
            memberships.add(entry.members());
        }
    }

    public void truncateAfter(long index) {
        if (index != lastIndex()) {
            entries.subList((int) (index - base.index()), entries.size()).clear();
            memberships.removeIf(members -> members.index() > index);
        }
    }

    public void forgetThrough(long index) {
        if (index > base.index()) {
            Members kept = membersAt(index);
            LogPosition newBase = position(index);
            entries.subList(0, (int) (index - base.index())).clear();
            memberships.removeIf(members -> members.index() < kept.index());
            base = newBase;
        }
    }
}
