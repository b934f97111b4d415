package dev.vatline.kernel.vat;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.order.SettledValues;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a turn hand out a feed's entry whose promises have settled to more than one answer can hold. The result gets new
 * promises, and later steps resolve those to the originals, so each outcome follows on its own. They are not equal to the
 * originals, so any other result is refused instead. But a feed's consumer can ask for nothing smaller, and could never get
 * past that entry.
 */
public record HandOuts(Store store, Caps caps, Continuations continuations, Protocol protocol, StoryOutcomes stories) {
    /** How many stand-ins one step resolves. */
    private static final int LOT = 16;

    /** A failure's text is in its promise's row. Those are read, encoded and logged in one batch. */
    private static final int HEAP_PER_FAILURE_BYTE = 8;

    /** A stand-in has a place, a resolver, two entries and a watcher, all of which stay in memory until the batch ends. */
    private static final long HEAP_PER_STAND_IN = 5_000;

    private static final long HEAP_PER_REFERENCE = 1_200;

    /** How many promises are replaced before the result is weighed again. */
    private static final int ROUND = 25_000;

    /** Whether a program's saved step is the kernel's own. It is a lot, or is for {@link StoryOutcomes}. */
    public static boolean owns(Continuation step) {
        return step.object == Names.NONE;
    }

    /** Runs a step of the kernel's own. */
    public void resume(long vat, long id, Continuation step) {
        if (StoryOutcomes.owns(step)) {
            stories.resume(vat, id, step);
        } else {
            resolve(vat, id, step);
        }
    }

    /** A lot's message has each stand-in's resolver and then its original. */
    private void resolve(long vat, long id, Continuation lot) {
        continuations.take(vat, id);
        long[] names = lot.message.references();
        for (int i = 0; i < names.length; i += 2) {
            protocol.sending.resolve(vat, names[i], new Outcome.Reference(names[i + 1]));
        }
    }

    /** The stand-ins of one turn. Nothing changes until {@link #make}. */
    final class Plan {
        private final long vat;
        private final Map<Long, Long> byOriginal = new LinkedHashMap<>();
        private final long firstSerial = store.nextSerial();
        private long endSerial;
        private long failureBytes;
        private long references;

        Plan(long vat) {
            this.vat = vat;
        }

        /** The turn with a result that can be sent. */
        Turn lighten(Turn turn) {
            List<Act> acts = new ArrayList<>(turn.acts());
            acts.replaceAll(
                    act -> act instanceof Act.Resolve(long resolver, Outcome result) && resolver == turn.resolver()
                            ? new Act.Resolve(resolver, lighten(result))
                            : act);
            Outcome outcome = lighten(turn.outcome());
            endSerial = store.nextSerial();
            return new Turn(acts, outcome, turn.parked(), turn.resolver());
        }

        /** Why this node cannot send the result, or null. */
        Outcome.@Nullable Failure refusal() {
            long heapBytes = HEAP_PER_FAILURE_BYTE * failureBytes
                    + HEAP_PER_STAND_IN * byOriginal.size()
                    + HEAP_PER_REFERENCE * references;
            boolean isTooHeavy =
                    failureBytes > mostFailureBytes() || (byOriginal.size() > ROUND && heapBytes > caps.nodeBytes());
            return isTooHeavy ? Errors.entryTooHeavy() : null;
        }

        boolean isStandIn(long name) {
            return Names.isPromise(name)
                    && Names.maker(name) == store.kernel()
                    && Names.serial(name) >= firstSerial
                    && Names.serial(name) < endSerial;
        }

        /** Must be followed by the turn's effects. */
        void make() {
            LongStream.Builder pairs = LongStream.builder();
            byOriginal.forEach((original, standIn) -> {
                long resolver = store.fresh(Names.Kind.RESOLVER);
                protocol.sending.makePromise(vat, standIn, resolver);
                pairs.add(resolver).add(original);
            });
            long[] names = pairs.build().toArray();
            for (int from = 0; from < names.length; from += 2 * LOT) {
                Value lot = Value.EMPTY.withReferences(
                        Arrays.copyOfRange(names, from, Math.min(from + 2 * LOT, names.length)));
                long id = store.fresh(Names.Kind.RECORD);
                continuations.add(
                        vat, new Act.Await(id, Names.NONE, lot, Value.EMPTY.references(), 0, Act.Await.NEVER));
            }
        }

        /** Replaces the heaviest promises, a round at a time, until the rest fit. */
        private Outcome lighten(Outcome result) {
            if (!(result instanceof Outcome.Data(Value value))
                    || !SettledValues.fillsFrame(value, this::weighed)
                    || refusal() != null) {
                return result;
            }
            references = value.references().length;
            Iterator<Long> heaviest = heaviestFirst(value).iterator();
            Value light;
            do {
                for (int i = 0; i < ROUND && heaviest.hasNext(); i++) {
                    byOriginal.put(heaviest.next(), store.fresh(Names.Kind.PROMISE));
                }
                light = value.withReferences(Arrays.stream(value.references())
                        .map(name -> byOriginal.getOrDefault(name, name))
                        .toArray());
            } while (heaviest.hasNext() && SettledValues.fillsFrame(light, this::outcome));
            return new Outcome.Data(light);
        }

        private List<Long> heaviestFirst(Value value) {
            Map<Long, Integer> sizes = new LinkedHashMap<>();
            for (long name : value.references()) {
                Outcome outcome = Names.isPromise(name) ? outcome(name) : null;
                if (outcome != null && !(outcome instanceof Outcome.Reference)) {
                    sizes.put(name, outcome.sizeBytes());
                }
            }
            return sizes.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                    .limit(Limits.FEED_PROMISES)
                    .map(Map.Entry::getKey)
                    .toList();
        }

        private @Nullable Outcome outcome(long promise) {
            return protocol.clists.outcome(vat, promise);
        }

        /** Reads no more rows once those that it has read are too many for the heap. */
        private @Nullable Outcome weighed(long promise) {
            Outcome outcome = failureBytes > mostFailureBytes() ? null : outcome(promise);
            failureBytes += outcome instanceof Outcome.Failure failure ? failure.sizeBytes() : 0;
            return outcome;
        }

        private long mostFailureBytes() {
            return Math.max(Limits.FRAME_BYTES, caps.nodeBytes() / HEAP_PER_FAILURE_BYTE);
        }
    }
}
