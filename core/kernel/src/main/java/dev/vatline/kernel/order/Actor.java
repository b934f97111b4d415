package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.wire.Requester;
import dev.vatline.wire.Trace;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Who sends: one turn of a vat, or one request of a client. */
public final class Actor {
    private final long vat;
    private final long object;
    private final @Nullable Trace trace;
    private final byte @Nullable [] grant;
    private final Debt debt = new Debt();
    private @Nullable Charge charge;
    private @Nullable Requester requester;
    /** Null in nearly every turn. */
    @Nullable
    Trails trails;

    /** Of the jar that runs its turn, if one does. */
    public String digest = "";

    /** The object whose timer has led to this turn, through steps alone, or {@link Names#NONE}. */
    public long timerObject = Names.NONE;

    /** How long ago a client sent this request, if it has said. */
    public long waitedMillis;

    private boolean isService;
    private boolean wasRefused;
    private boolean isAtLastSend;

    private Actor(long vat, long object, @Nullable Trace trace, byte @Nullable [] grant, @Nullable Charge charge) {
        this.vat = vat;
        this.object = object;
        this.trace = trace;
        this.grant = grant;
        this.charge = charge;
    }

    /** {@code charge} is that of the call that this turn brings to its end, if any. */
    public static Actor ofTurn(long vat, long object, @Nullable Trace trace, @Nullable Charge charge) {
        return new Actor(vat, object, trace, null, charge);
    }

    public static Actor ofRequest(long session, @Nullable Trace trace, byte[] grant) {
        return new Actor(session, Names.NONE, trace, grant, null);
    }

    public long vat() {
        return vat;
    }

    /** The turn's object, or {@link Names#NONE} for a client. */
    public long object() {
        return object;
    }

    public @Nullable Trace trace() {
        return trace;
    }

    public Actor askedBy(@Nullable Requester source) {
        requester = source;
        return this;
    }

    public @Nullable Requester requester() {
        return requester;
    }

    /** Puts the turn in a story. With no key it stays in its own, or else begins that of its request or its vat. */
    public void record(@Nullable String key, String vatName) {
        Requester known = Objects.requireNonNullElse(requester, Requester.UNKNOWN);
        if (key != null || known.story() == null) {
            requester = known.in(
                    Requester.Story.startedAs(key != null ? key : Objects.requireNonNullElse(known.key(), vatName)));
        }
    }

    /** A host's turns only pass a story on. */
    public boolean isRecorded() {
        return requester != null && requester.story() != null && !Names.isHost(object);
    }

    public void useKey(String key) {
        requester = requester == null ? null : requester.withKey(key);
    }

    /** A host only passes on what it was asked. A service's turn works for all of its callers, so its calls have none. */
    @Nullable
    Requester requesterOfCall() {
        if (requester == null || isService) {
            return null;
        }
        return isClient() || Names.isHost(object)
                ? requester.onward()
                : requester.indirect().onward();
    }

    /** A host's timers call no program, and some last for days. */
    public @Nullable Requester requesterOfStep(boolean isTimer) {
        return requester == null || isService || (isTimer && Names.isHost(object)) ? null : requester.onward();
    }

    /** Gathers what it sends on crowded connections. */
    public Debt debt() {
        return debt;
    }

    public Trails trails() {
        trails = trails == null ? new Trails() : trails;
        return trails;
    }

    public boolean isClient() {
        return object == Names.NONE;
    }

    public Actor ofService(boolean isOne) {
        isService = isOne;
        return this;
    }

    /** A client's request is refused whole. Hosts and services only pass on the calls of others, each of whom has a cap of its own. */
    boolean mayBeCut() {
        return !isClient() && !Names.isHost(object) && !isService;
    }

    /** Takes the charge of the call that it serves, to credit it or to carry it further. */
    public @Nullable Charge takeCharge() {
        Charge taken = charge;
        charge = null;
        return taken;
    }

    /** Says that its next send is its last. */
    public void beginLastSend() {
        isAtLastSend = true;
    }

    /** The earlier sends of a host's turn only prepare for its last, which carries the work and so its charge. */
    @Nullable
    Charge chargeToCarry() {
        return isAtLastSend ? takeCharge() : null;
    }

    /** Returns whether this is the first of its sends to be refused. */
    boolean noteRefusal() {
        boolean isFirst = !wasRefused;
        wasRefused = true;
        return isFirst;
    }

    /** What a client may ask of hosts. */
    byte @Nullable [] grant() {
        return grant;
    }

    /** Its connection to a kernel. */
    int connection(int kernel) {
        return isClient() ? Charge.SESSION : kernel;
    }
}
