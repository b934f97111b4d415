package dev.vatline.kernel.vat;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.order.Actor;
import dev.vatline.kernel.order.SettledValues;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Act;
import dev.vatline.wire.NameIndex;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.TopicEntry;
import dev.vatline.wire.Value;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks the acts of one turn or request, before any is applied. This is what confines a vat to its c-list. */
public final class Rules {
    /** What depends on who acts. */
    public interface Rights {
        /** Whether a name was set aside for this turn or request to make. */
        boolean isFresh(long name);

        /** Whether a name that was not made just now may be used. */
        boolean holds(long name);

        /** A promise's outcome, if it has settled. Asking does not count as a look. */
        @Nullable
        Outcome settled(long promise);

        /** What the turn's object mentions in its saved fields, and so holds. */
        default long[] savedReferences() {
            return Value.EMPTY.references();
        }

        /** Whether an object is in this kernel, and its vat is not leaving. Only a host asks. */
        default boolean isStayingHere(long object) {
            return false;
        }

        /** Only a client can make up a host's name. A call to a kernel that does not exist would wait for ever. */
        default boolean mayCallHost(int kernel) {
            return true;
        }

        /** Why a client cannot make this act, or null. */
        @Nullable
        String objection(Act.OfClient act);
    }

    /** Past this many references in an object's fields, only the new ones are looked up, since each fetches its entry. */
    private static final int MANY_REFERENCES = 1024;

    private final Caps caps;
    private final Actor actor;
    private final Rights rights;
    private final NameIndex made = new NameIndex();

    /** Null while mentions are only counted, which is enough for nearly every turn. */
    private final @Nullable TouchedReferences touched;

    private @Nullable NameIndex roots;
    private Map<Long, Outcome.Failure> bornFailed = Map.of();
    private long mentions;
    private long carried;
    private long sizeBytes;
    private Outcome.@Nullable Failure breach;

    private Rules(Caps caps, Actor actor, Rights rights, @Nullable TouchedReferences touched) {
        this.caps = caps;
        this.actor = actor;
        this.rights = rights;
        this.touched = touched;
    }

    /** The first rule that the acts or the outcome break, or null. */
    public static Outcome.@Nullable Failure check(
            Caps caps, Actor actor, Rights rights, List<Act> acts, Outcome outcome) {
        Rules usual = new Rules(caps, actor, rights, null);
        Outcome.Failure breach = usual.firstBreach(acts, outcome);
        return usual.mentions <= caps.turnReferences()
                ? breach
                : new Rules(caps, actor, rights, new TouchedReferences()).firstBreach(acts, outcome);
    }

    private Outcome.@Nullable Failure firstBreach(List<Act> acts, Outcome outcome) {
        bornFailed = BornFailed.among(actor, acts);
        limit("the number of sends and saves", acts.size(), Limits.TURN_ACTS);
        for (int i = 0; i < acts.size() && breach == null; i++) {
            check(acts.get(i));
        }
        check(outcome);
        limit("the size in bytes of all that is sent and saved", sizeBytes, caps.turnBytes());
        return breach;
    }

    private void check(Act act) {
        require(
                actor.isClient() ? !(act instanceof Act.OfVat) : !(act instanceof Act.OfClient),
                "this act is not open to its maker",
                Names.NONE);
        switch (act) {
            case Act.Send send -> {
                if (Names.isHost(send.target())) {
                    require(rights.mayCallHost(Names.maker(send.target())), "is the host of no kernel", send.target());
                } else {
                    use(send.target());
                }
                check(send.message());
                carry(send.message().references());
                // A host only passes on what others have sent, and must go on whatever that has grown to.
                if (breach == null && sizeBytes <= caps.turnBytes() && !Names.isHost(actor.object())) {
                    limit(
                            "a message's size in bytes, with the settled promises that it mentions,",
                            SettledValues.messageBytes(send.message(), this::settled),
                            Limits.FRAME_BYTES);
                }
                if (send.result() != Names.NONE) {
                    make(send.result(), Names.Kind.PROMISE);
                }
            }
            case Act.MakeObject(long object) -> make(object, Names.Kind.OBJECT);
            case Act.MakePromise(long promise, long resolver) -> {
                make(promise, Names.Kind.PROMISE);
                make(resolver, Names.Kind.RESOLVER);
            }
            case Act.Resolve(long resolver, Outcome outcome) -> {
                require(Names.kind(resolver) == Names.Kind.RESOLVER, "is not a resolver", resolver);
                use(resolver);
                check(outcome);
            }
            case Act.AwaitRoom(long reference, long promise) -> {
                use(reference);
                make(promise, Names.Kind.PROMISE);
            }
            case Act.OfVat ofVat -> checkOfVat(ofVat);
            case Act.OfClient ofClient -> checkOfClient(ofClient);
        }
    }

    private void checkOfVat(Act.OfVat act) {
        switch (act) {
            case Act.Save(long object, Value state) -> {
                touch(object);
                check(state.sizeBytes(), notSavedBefore(object, state.references()));
            }
            case Act.Put put -> {
                touch(put.object());
                limit("a key's size in bytes", put.key().length, Limits.KEY_BYTES);
                sizeBytes += put.key().length;
                check(Objects.requireNonNullElse(put.row(), Value.EMPTY));
            }
            case Act.Await await -> {
                make(await.id(), Names.Kind.RECORD);
                touch(await.object());
                check(await.message());
                check(Long.BYTES * await.promises().length, await.promises());
            }
            case Act.AwaitCut await -> {
                make(await.id(), Names.Kind.RECORD);
                touch(await.object());
                check(await.message());
                use(await.reference());
            }
            case Act.Renew(long reference) -> use(reference);
            case Act.Trail(long reference) -> use(reference);
            case Act.NoteBreak note -> use(note.reference());
            case Act.Kin kin -> touch(kin.object());
            case Act.Label label -> use(label.reference());
            case Act.Locate(long object) -> {
                require(Names.kind(object) == Names.Kind.OBJECT, "is not an object", object);
                use(object);
            }
            case Act.Cancel _ -> {}
            case Act.Emit emit -> {
                limit("the size in bytes of a topic's entry", emit.item().length, TopicEntry.ITEM_BYTES);
                sizeBytes += emit.item().length;
            }
            case Act.PassEntries _ -> require(Names.isHost(actor.object()), "cannot pass entries", actor.object());
            case Act.LearnKin _, Act.SweepKin _, Act.EndRaise _ ->
                require(Names.isHost(actor.object()), "has no part in the raise", actor.object());
            case Act.UseKey _ -> require(Names.isHost(actor.object()), "cannot name keys", actor.object());
            case Act.MakeVat make -> {
                require(Names.isHost(actor.object()), "cannot make vats", actor.object());
                make(make.root(), Names.Kind.OBJECT);
                roots = roots == null ? new NameIndex() : roots;
                roots.add(make.root());
                check(new Value(make.state(), Value.EMPTY.references()));
            }
            case Act.OpenSession _ -> require(Names.isHost(actor.object()), "cannot open sessions", actor.object());
            case Act.RetryParked _ ->
                require(Names.isHost(actor.object()), "cannot retry parked turns", actor.object());
            case Act.EndVat(long object) -> {
                require(Names.isHost(actor.object()) && !Names.isHost(object), "cannot end that vat", actor.object());
                require(rights.isStayingHere(object), "is in another kernel, or is moving", object);
                use(object);
            }
            case Act.MoveVat(long object, int kernel, long promise) -> {
                require(Names.isHost(actor.object()) && !Names.isHost(object), "cannot move that vat", actor.object());
                require(rights.isStayingHere(object), "is in another kernel, or is moving", object);
                require(kernel >= 0 && kernel < Names.MAX_KERNELS, "cannot go to that kernel", object);
                use(object);
                make(promise, Names.Kind.PROMISE);
            }
        }
    }

    private void checkOfClient(Act.OfClient act) {
        switch (act) {
            case Act.Keep(long name) -> use(name);
            case Act.Release _ -> {}
            case Act.Answer answer -> check(answer.outcome());
            case Act.Publish(String label, long object) -> {
                limit("a label's length", label.length(), Limits.KEY_BYTES);
                if (object != Names.NONE) {
                    use(object);
                }
            }
        }
        String objection = rights.objection(act);
        require(objection == null, String.valueOf(objection), Names.NONE);
    }

    private long[] notSavedBefore(long object, long[] references) {
        return references.length <= MANY_REFERENCES || object != actor.object()
                ? references
                : notSavedBefore(rights, references);
    }

    /** Those that are not yet in the fields of the turn's object. */
    static long[] notSavedBefore(Rights rights, long[] references) {
        long[] saved = rights.savedReferences().clone();
        Arrays.sort(saved);
        return Arrays.stream(references)
                .filter(name -> Arrays.binarySearch(saved, name) < 0)
                .toArray();
    }

    private void check(Outcome outcome) {
        long[] references = outcome.references();
        check(outcome.sizeBytes(), references);
        carry(references);
    }

    /** Counts the settled promises that go with something that is sent. */
    private void carry(long[] references) {
        requireFew(references, true);
        if (references.length > 0 && breach == null && sizeBytes <= caps.turnBytes()) {
            carried = 0;
            sizeBytes += SettledValues.sizeBytes(references, this::carried, Limits.SHARED_BYTES);
        }
    }

    /** Ends the walk through a stream that has more links than a turn may send. */
    private @Nullable Outcome carried(long promise) {
        Outcome outcome = breach == null ? settled(promise) : null;
        if (outcome != null && !made.contains(promise) && ++carried > caps.turnReferences() / 2) {
            breach = Errors.tooManyReferences(caps.turnReferences());
        }
        return outcome;
    }

    private @Nullable Outcome settled(long promise) {
        Outcome failure = bornFailed.get(promise);
        return failure != null ? failure : rights.settled(promise);
    }

    private void check(Value value) {
        check(value.sizeBytes(), value.references());
    }

    private void check(int valueBytes, long[] references) {
        limit("a value's size in bytes", valueBytes, caps.valueBytes());
        sizeBytes += valueBytes;
        requireFew(references, false);
        // Each look-up fetches an entry, which stays in memory.
        for (int i = 0; i < references.length && breach == null; i++) {
            use(references[i]);
        }
    }

    private void requireFew(long[] references, boolean areSent) {
        mentions += references.length;
        boolean areFew = touched == null
                ? mentions <= caps.turnReferences()
                : touched.add(references, areSent, made, caps.turnReferences());
        if (!areFew && breach == null) {
            breach = Errors.tooManyReferences(caps.turnReferences());
        }
    }

    private void use(long name) {
        boolean isHeld = Names.isHost(name) ? !actor.isClient() : made.contains(name) || rights.holds(name);
        require(isHeld && Names.kind(name) != Names.Kind.RECORD, "is not a reference that is held here", name);
    }

    private void make(long name, Names.Kind kind) {
        require(
                Names.kind(name) == kind && rights.isFresh(name) && !made.contains(name),
                "is not a fresh name of the right kind",
                name);
        made.add(name);
    }

    private void touch(long object) {
        boolean isNew = Names.kind(object) == Names.Kind.OBJECT
                && made.contains(object)
                && (roots == null || !roots.contains(object));
        require(object == actor.object() || isNew, "is neither this turn's object nor a new one", object);
    }

    private void limit(String what, long size, long limit) {
        if (size > limit && breach == null) {
            breach = Errors.overLimit(what, size, limit);
        }
    }

    private void require(boolean holds, String why, long name) {
        if (!holds && breach == null) {
            breach = Errors.illegalAct(name == Names.NONE ? why : Names.show(name) + " " + why);
        }
    }
}
