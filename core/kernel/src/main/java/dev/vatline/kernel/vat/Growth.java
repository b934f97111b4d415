package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How much more a vat would have saved after a turn. Finding that out reads what the turn replaces. */
final class Growth {
    /** What an object, row, reference or step counts beyond its own bytes. */
    static final int ITEM_BYTES = 64;

    /** A full vat must be able to finish its work, so a step may be this large. */
    static final int SMALL_BYTES = 1024;

    /** In fields, rows and the values of promises that the vat keeps. Once it is known not to be positive, it is only a bound. */
    long stateBytes;

    long stepBytes;

    private final ObjectStore heap;
    private final Continuations continuations;
    private final long vat;
    private final @Nullable UncountedLinks links;

    /** For each promise that the turn decides, how many more of the vat's values mention it afterwards. */
    private final Map<Long, Long> addedMentions = new HashMap<>();

    Growth(ObjectStore heap, Continuations continuations, Vat owner, List<Act> acts) {
        this.heap = heap;
        this.continuations = continuations;
        vat = owner.id;
        links = owner.links;
        for (Act act : acts) {
            if (act instanceof Act.Resolve resolve) {
                addedMentions.put(promiseOf(resolve), 0L);
            }
        }
        acts.forEach(this::addWritten);
        for (Act act : acts) {
            if (act instanceof Act.Cancel(long id)) {
                Continuation step = continuations.peek(vat, id);
                stepBytes -= step == null ? 0 : weigh(step.message);
            } else if (stateBytes + Math.max(0, stepBytes) > 0) {
                subtractReplaced(act);
            }
        }
        for (Act act : acts) {
            if (act instanceof Act.Resolve resolve) {
                subtractIfLetGo(resolve);
            }
        }
    }

    /** The most that an act can add. */
    static long mostOf(Act act) {
        return switch (act) {
            case Act.Save save -> weigh(save.state());
            case Act.Put put -> weigh(put, put.row());
            case Act.Emit emit -> 2L * ITEM_BYTES + emit.topic().length() + emit.item().length;
            case Act.Await step -> weigh(step.message());
            case Act.AwaitCut step -> weigh(step.message());
            case Act.Resolve(long _, Outcome.Data(Value value)) when !isLastWord(value) -> weigh(value);
            default -> 0;
        };
    }

    static long weigh(@Nullable Value value) {
        return value == null ? 0 : (long) ITEM_BYTES + value.sizeBytes();
    }

    private static long weigh(Act.Put put, @Nullable Value row) {
        return row == null ? 0 : put.key().length + weigh(row);
    }

    /** A value with no promise in it ends work that had begun, which a full vat must be able to do. Only a stream has no end. */
    private static boolean isLastWord(Value value) {
        return value.references().length == 0
                || Arrays.stream(value.references()).noneMatch(Names::isPromise);
    }

    private void addWritten(Act act) {
        long bytes = mostOf(act);
        switch (act) {
            case Act.Save save -> mention(save.state(), 1);
            case Act.Put put -> mention(put.row(), 1);
            case Act.Resolve _, Act.Emit _ -> {}
            default -> {
                stepBytes += bytes;
                return;
            }
        }
        stateBytes += bytes;
    }

    private void subtractReplaced(Act act) {
        if (act instanceof Act.Save save) {
            Value old = heap.state(vat, save.object());
            stateBytes -= weigh(old);
            mention(old, -1);
        } else if (act instanceof Act.Put put) {
            Value old = heap.row(put.object(), put.key());
            stateBytes -= weigh(put, old);
            mention(old, -1);
        }
    }

    /** A promise that only its waiting steps mention goes once they have run. */
    private void subtractIfLetGo(Act.Resolve resolve) {
        long promise = promiseOf(resolve);
        boolean isOnItsWay = links != null && links.leadTo(promise);
        if (!isOnItsWay && continuations.lastingMentions(vat, promise) + addedMentions.getOrDefault(promise, 0L) <= 0) {
            stateBytes -= mostOf(resolve);
        } else if (resolve.outcome() instanceof Outcome.Data(Value value)) {
            mention(value, 1);
        }
    }

    private void mention(@Nullable Value value, long times) {
        if (value != null) {
            for (long name : value.references()) {
                addedMentions.computeIfPresent(name, (_, added) -> added + times);
            }
        }
    }

    /** A promise is named just before its resolver. */
    static long promiseOf(Act.Resolve resolve) {
        return Names.beside(resolve.resolver(), -1, Names.Kind.PROMISE);
    }
}
