package dev.vatline.log.raft;

/** Where Raft's writes go. Each takes effect in memory at once, and is synced later, in order. */
public interface Persistence {
    /** Every entry, synced or not. */
    Log log();

    HardState hardState();

    void setHardState(HardState hardState);

    /** Adds an entry in place of any at its index or after. */
    void append(LogEntry entry);

    boolean isHardStateSynced();

    long syncedIndex();

    /** The entries up to here are known to be committed, and are synced. */
    long commitIndex();

    /** Runs a task once all earlier writes are synced. It may be dropped instead, as a packet may be lost. */
    void afterSync(Runnable task);

    /** How long a write takes at present. One stall that has ended does not count. */
    long writeNanos();
}
