package dev.vatline.gateway.capnweb;

import dev.vatline.api.Failure;
import dev.vatline.base.Names;
import dev.vatline.client.Relay;
import dev.vatline.gateway.session.CallerMemory;
import dev.vatline.platform.Loop;
import dev.vatline.values.NameHandle;
import dev.vatline.values.Outcomes;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The slots of one conversation, and the memory that they take. The JavaScript client never releases a result that it
 * does not await, so when memory runs out the results that hold no reference are forgotten, the longest unused first.
 */
final class ConversationSlots {

    private final Relay relay;
    private final Loop loop;
    private final CallerMemory.Share share;
    private final Runnable changed;

    /** Results under positive ids, and the references inside them under negative ones. */
    private final Map<Long, Slot> table = new HashMap<>();

    private final SequencedSet<Slot> forgettable = new LinkedHashSet<>();
    private final Set<Slot> pulled = new HashSet<>();
    private long lastResult;
    private long lastReference;
    private int unsettled;

    /** @param changed hears that a result has settled */
    ConversationSlots(Relay relay, Loop loop, CallerMemory.Share share, Runnable changed) {
        this.relay = relay;
        this.loop = loop;
        this.share = share;
        this.changed = changed;
    }

    Slot make() {
        Slot slot = new Slot();
        charge(slot, Slot.HANDLE_BYTES);
        return slot;
    }

    /** The slot for the next id that JavaScript takes. */
    Slot nextResult() {
        Slot slot = make();
        slot.id = ++lastResult;
        slot.isUnseen = true;
        table.put(slot.id, slot);
        return slot;
    }

    /** Every time it is a new id, because the client does not count the times that it is sent an old one. */
    long export(NameHandle handle) {
        relay.keep(handle);
        Slot slot = make();
        slot.state = new Slot.Holding(handle);
        table.put(--lastReference, slot);
        return lastReference;
    }

    /** Null for an id that has been released or forgotten. */
    @Nullable
    Slot find(long id) {
        if (id > lastResult || id < lastReference) {
            throw new Problems.Breach("the id " + id + " has not been given to anything");
        }
        Slot slot = table.get(id);
        if (slot != null && forgettable.contains(slot)) {
            forgettable.addLast(slot);
        }
        return slot;
    }

    void release(long id) {
        Slot slot = find(id);
        if (slot != null) {
            remove(id, slot);
        }
    }

    /** As {@link #release}. JavaScript will not hear of a result that it asked for and is still to come, so the operator must. */
    void dispose(long id) {
        Slot slot = find(id);
        release(id);
        if (slot == null || !isPulled(slot) || slot.uses != 1) {
            return;
        }
        if (slot.state instanceof Slot.Undecided) {
            // Its call still waits here, and goes on as one whose result was never asked for.
            shown(slot);
            slot.takeWaiting().forEach(loop::execute);
        } else if (slot.state instanceof Slot.Holding(NameHandle handle)
                && Names.isPromise(handle.name())
                && relay.peek(handle) == null) {
            shown(slot);
        }
    }

    boolean isPulled(Slot slot) {
        return pulled.contains(slot);
    }

    /** Gives a slot the result of a call that has been sent. */
    void follow(Slot slot, NameHandle result) {
        decide(slot, new Slot.Holding(result), 0);
        unsettled++;
        relay.whenSettled(result, () -> {
            unsettled--;
            if (slot.uses > 0) {
                settled(slot, result);
            }
            changed.run();
        });
    }

    void write(Slot slot, Expression expression) {
        decide(slot, new Slot.Written(expression.value(), expression.mentioned()), expression.bytes());
        if (slot.uses == 0) {
            return;
        }
        for (Slot part : expression.mentioned()) {
            if (!part.isPlain) {
                part.doubters = part.doubters == null ? LinkedHashSet.newLinkedHashSet(1) : part.doubters;
                slot.doubts += part.doubters.add(slot) ? 1 : 0;
            }
        }
        mayForget(slot);
    }

    void fail(Slot slot, Failure failure) {
        decide(slot, new Slot.Failed(failure), 2L * failure.message().length());
        mayForget(slot);
    }

    /** Takes over what the state holds. */
    void decide(Slot slot, Slot.State state, long valueBytes) {
        slot.state = state;
        if (slot.uses == 0) {
            letGo(held(slot));
            return;
        }
        charge(slot, Slot.HANDLE_BYTES + valueBytes);
        slot.takeWaiting().forEach(loop::execute);
    }

    /** Gives back one use of each. */
    void letGo(List<Slot> slots) {
        ArrayDeque<Slot> rest = new ArrayDeque<>(slots);
        for (Slot slot = rest.poll(); slot != null; slot = rest.poll()) {
            if (--slot.uses == 0) {
                charge(slot, 0);
                rest.addAll(held(slot));
                if (slot.broken != null) {
                    relay.drop(slot.broken);
                }
            }
        }
    }

    /** Lets a slot be forgotten if it is plain, and with it those that were written from plain slots alone. */
    void mayForget(Slot first) {
        ArrayDeque<Slot> rest = new ArrayDeque<>(1);
        for (Slot slot = first; slot != null; slot = rest.poll()) {
            slot.isPlain =
                    slot.doubts == 0 && !(slot.state instanceof Slot.Undecided || slot.state instanceof Slot.Holding);
            if (slot.isPlain && slot.id != 0 && !pulled.contains(slot)) {
                forgettable.add(slot);
            }
            if (slot.isPlain && slot.doubters != null) {
                for (Slot written : slot.doubters) {
                    written.doubts--;
                    rest.add(written);
                }
                slot.doubters = null;
            }
        }
    }

    /** Notes that JavaScript has been sent a result or has used it, so that its failure is not for the operator. */
    void see(Slot slot) {
        slot.isUnseen = false;
        if (slot.broken != null) {
            var _ = relay.scope().outcome(slot.broken);
        }
    }

    /** Keeps a slot until it has been {@linkplain #shown shown}. False if it is being kept for that already. */
    boolean pull(Slot slot) {
        boolean isNew = pulled.add(slot);
        if (isNew) {
            slot.uses++;
            forgettable.remove(slot);
        }
        return isNew;
    }

    void shown(Slot slot) {
        if (pulled.remove(slot)) {
            mayForget(slot);
            letGo(List.of(slot));
        }
    }

    /** Forgets what it must and can. Returns false if far too much is left: a release may still be on its way. */
    boolean makeRoom() {
        while (share.usedBytes() > share.limitBytes() && !forgettable.isEmpty()) {
            Slot oldest = forgettable.getFirst();
            remove(oldest.id, oldest);
        }
        return !share.isFarOver();
    }

    /** Whether calls that have no result yet take so much that no more should be made. */
    boolean awaitsTooMany() {
        return unsettledBytes() > share.limitBytes() / 4;
    }

    long unsettledBytes() {
        return (long) unsettled * Slot.HANDLE_BYTES;
    }

    int size() {
        return table.size();
    }

    void releaseAll() {
        List.copyOf(table.keySet()).forEach(this::release);
    }

    /** JavaScript will get none of the results that it has asked for, so their failures are for the operator. */
    void giveUpPulls() {
        List.copyOf(pulled).forEach(this::shown);
    }

    private void remove(long id, Slot slot) {
        table.remove(id);
        forgettable.remove(slot);
        slot.id = 0;
        letGo(List.of(slot));
    }

    private void settled(Slot slot, NameHandle result) {
        Outcome outcome = Objects.requireNonNull(relay.peek(result));
        int references = outcome.references().length;
        if (outcome instanceof Outcome.Failure failure) {
            slot.broken = result;
            if (!slot.isUnseen) {
                see(slot);
            }
            fail(slot, Outcomes.toFailure(failure));
        } else if (references == 0 && outcome instanceof Outcome.Data(Value value)) {
            relay.drop(result);
            slot.state = new Slot.Copied(value);
            charge(slot, (long) Slot.PLAIN_BYTES + value.sizeBytes());
            mayForget(slot);
        } else {
            charge(slot, Slot.HANDLE_BYTES + (long) Slot.PLAIN_BYTES * references + outcome.sizeBytes());
        }
    }

    /** Drops a slot's handle, and returns the slots that it was using. */
    private List<Slot> held(Slot slot) {
        Slot.State state = slot.state;
        switch (state) {
            case Slot.Holding(NameHandle handle) -> relay.drop(handle);
            case Slot.Failed(Failure failure) when slot.isUnseen && slot.broken == null -> listUnsent(failure);
            case Slot.Written written -> {
                for (Slot part : written.mentioned()) {
                    if (part.doubters != null) {
                        part.doubters.remove(slot);
                    }
                }
            }
            default -> {}
        }
        return state instanceof Slot.Written written ? written.mentioned() : List.of();
    }

    /** The cluster never heard of this call, so it is given a one-way call that fails in the same way. */
    private void listUnsent(Failure failure) {
        NameHandle broken = relay.scope().broken(Outcomes.rejection(failure, Problems.ORIGIN));
        try {
            relay.scope().tell(broken, Value.EMPTY);
        } catch (Failure _) {
            // The session has ended, and JavaScript is told that.
        }
        relay.drop(broken);
    }

    private void charge(Slot slot, long bytes) {
        share.add(bytes - slot.chargedBytes);
        slot.chargedBytes = bytes;
    }

    /** The cluster's time. */
    long nowMillis() {
        return relay.scope().dateOfMapsMillis();
    }
}
