package dev.vatline.gateway.capnweb;

import dev.vatline.api.Failure;
import dev.vatline.values.NameHandle;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one of Cap'n Web's ids stands for. It is counted: by the table, and by each waiting call that mentions it. */
final class Slot {
    /** What a slot and its handle take in memory, apart from the bytes of a value. */
    static final int HANDLE_BYTES = 640;

    static final int PLAIN_BYTES = 224;

    sealed interface State {}

    /** Its call has not been sent, or JavaScript has not decided it. */
    enum Undecided implements State {
        YET
    }

    /** A result, an object or a resolver in the cluster, of which the slot has one copy. */
    record Holding(NameHandle handle) implements State {}

    /** A result with no references, which needs no handle any more. */
    record Copied(Value value) implements State {}

    record Failed(Failure failure) implements State {}

    /** Plain data, in which any part may be a {@link Path}. */
    record Written(@Nullable Object value, List<Slot> mentioned) implements State {}

    /** A part of a slot's value: its steps are names of fields and positions in lists. */
    record Path(Slot slot, List<?> steps) {}

    State state = Undecided.YET;
    int uses = 1;
    long chargedBytes;

    /** If it is a result, the cluster's time when its call came. */
    long askedMillis;

    /** Whether a call may be given it as a promise, and so need not wait for its value. */
    boolean isPassable;

    /** Whether it is a result that JavaScript has neither been sent nor used. */
    boolean isUnseen;

    /** The promise that calls are given in its place, once it has failed. */
    @Nullable
    NameHandle broken;

    /** Its id while it is in the table of results, or zero. */
    long id;

    /** Whether it is known that it will never lead to a reference. */
    boolean isPlain;

    /** If it is {@link Written}, how many of the slots that it mentions are not plain. */
    int doubts;

    /** The written slots that count it among their doubts. */
    @Nullable
    Set<Slot> doubters;

    private @Nullable List<Runnable> waiting;

    void whenDecided(Runnable task) {
        if (waiting == null) {
            waiting = new ArrayList<>(1);
        }
        waiting.add(task);
    }

    List<Runnable> takeWaiting() {
        List<Runnable> tasks = waiting == null ? List.of() : waiting;
        waiting = null;
        return tasks;
    }
}
