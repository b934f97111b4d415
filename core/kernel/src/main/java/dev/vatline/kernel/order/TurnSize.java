package dev.vatline.kernel.order;

import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Act;
import dev.vatline.wire.NameIndex;
import dev.vatline.wire.Outcome;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Weighs what the kernel adds to the messages of one turn or request, all of which is in memory until its batch ends. Each message
 * has its own copy of every reference that it leads to, and of the path by which each promise among them, or its target, has settled.
 * Each step is noted with every promise that it waits for.
 */
public final class TurnSize {
    private static final int COPY_BYTES = 100;

    /** The copy of an unresolved promise also has a ticket, and a frame that watches it. */
    private static final int WATCHED_COPY_BYTES = 600;

    /** In the promise's own kernel that frame arrives at once, so its watcher is in the same batch. */
    private static final int WATCHED_AT_HOME_BYTES = 1000;

    /** A step has a row of its own for each unresolved promise that it awaits. */
    private static final int WAITER_BYTES = 240;

    /** A path is in a frame and in the log's record of that frame. */
    private static final int PATH_COPIES = 2;

    private final CLists clists;
    private final Handles handles;
    private final Pruning pruning;
    private final long holder;
    private final long mostBytes;
    private @Nullable Map<Long, Integer> longPathBytes;
    private long bytes;

    private TurnSize(Protocol protocol, long holder, long mostBytes) {
        clists = protocol.clists;
        handles = protocol.handles;
        pruning = protocol.pruning;
        this.holder = holder;
        this.mostBytes = mostBytes;
    }

    public static Outcome.@Nullable Failure refusal(long bytes, long mostBytes) {
        return bytes > mostBytes
                ? Errors.overLimit("the memory in bytes for the references that are sent or awaited", bytes, mostBytes)
                : null;
    }

    /** Shortens the long paths that lawful acts would send, and returns their weight, or some weight over {@code mostBytes}. */
    public static long weigh(Protocol protocol, long holder, List<Act> acts, Outcome outcome, long mostBytes) {
        TurnSize turnSize = new TurnSize(protocol, holder, mostBytes);
        long lastResult = Names.NONE;
        for (int i = 0; i < acts.size() && turnSize.bytes <= mostBytes; i++) {
            switch (acts.get(i)) {
                case Act.Send send -> {
                    if (send.target() != lastResult) {
                        turnSize.addPath(send.target());
                    }
                    lastResult = send.result();
                    turnSize.addCopies(send.message().references());
                }
                case Act.Resolve resolve -> turnSize.addCopies(resolve.outcome().references());
                case Act.Answer answer -> turnSize.addCopies(answer.outcome().references());
                case Act.Await await -> turnSize.addWaiters(await.promises());
                default -> {}
            }
        }
        turnSize.addCopies(outcome.references());
        return turnSize.bytes;
    }

    /** Steps that each await one promise are bounded by the limit on saves. */
    private void addWaiters(long[] promises) {
        if (promises.length > 1) {
            NameIndex seen = new NameIndex();
            for (long promise : promises) {
                if (!seen.contains(promise)) {
                    seen.add(promise);
                    bytes += Names.isPromise(promise) && clists.outcome(holder, promise) == null ? WAITER_BYTES : 0;
                }
            }
        }
    }

    private void addCopies(long[] references) {
        if (references.length == 1 && !Names.isPromise(references[0])) {
            bytes += COPY_BYTES;
        } else if (references.length > 0) {
            NameIndex seen = new NameIndex();
            Deque<long[]> pending = new ArrayDeque<>(1);
            for (long[] names = references; names != null && bytes <= mostBytes; names = pending.poll()) {
                for (long name : names) {
                    if (!seen.contains(name)) {
                        seen.add(name);
                        addCopy(name, pending);
                    }
                }
            }
        }
    }

    private void addCopy(long name, Deque<long[]> pending) {
        Outcome outcome = Names.isPromise(name) ? clists.outcome(holder, name) : null;
        bytes += Names.isPromise(name) && outcome == null ? watchedBytes(name) : COPY_BYTES;
        if (outcome != null) {
            addPath(name);
            pending.add(outcome.references());
        }
    }

    /** A promise that these acts make has no entry yet. */
    private int watchedBytes(long promise) {
        Entry entry = clists.peek(holder, promise);
        return entry == null || handles.isAtHome(entry.handle) ? WATCHED_AT_HOME_BYTES : WATCHED_COPY_BYTES;
    }

    /** A path was last pruned as its promise settled, when none of its places had retired yet. */
    private void addPath(long name) {
        Entry entry = Names.isPromise(name) ? clists.peek(holder, name) : null;
        if (entry != null && Pruning.isLong(entry.via)) {
            longPathBytes = longPathBytes == null ? new HashMap<>() : longPathBytes;
            bytes += (long) PATH_COPIES * longPathBytes.computeIfAbsent(name, this::prune);
        }
    }

    private int prune(long promise) {
        Entry entry = clists.use(holder, promise);
        pruning.prune(holder, entry);
        return new Encoder().names(entry.via).size();
    }
}
