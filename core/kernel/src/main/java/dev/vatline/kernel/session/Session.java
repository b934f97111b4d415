package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.store.Span;
import org.jspecify.annotations.Nullable;

/** What is stored of a client's session, beside its vat. An incarnation is one client process's time in it. */
public final class Session {
    /** A client can make two names in each act of a request. */
    static final int LEASE_SERIALS = 1 << 18;

    private static final int SKIPPED_SERIALS = 64;

    /** A client that has not even acknowledged its first event has probably given this kernel up, and cannot say so. */
    private static final long UNCONFIRMED_MILLIS = 30_000;

    public final long id;
    public final byte[] nameKey;
    public final boolean isLasting;

    /** Counts up whenever an incarnation starts or ends, so that what an earlier one kept can be told apart. */
    long epoch;

    boolean hasIncarnation;
    long incarnation;
    long savedRequest;

    /** When this incarnation's process began to open the session, or 0 if that was not saved. */
    long openedMillis;

    /** The first serial of the lease in use, and of the next. */
    long lease;

    long nextLease;

    /** The kernel's number that this incarnation puts in the names that it makes. It is an alias if format 3 merged that kernel since. */
    int maker;

    long lastSerial;

    /** Event number n is at index n - 1. */
    public Span events = new Span();

    long eventBytes;

    /** Where the search for what earlier incarnations kept has got to in the c-list, or none. */
    long sweepFrom = Names.NONE;

    /** How many different names this incarnation holds. */
    long keptNames;

    public long openCalls;

    /** The open calls up to this one have been given to this incarnation, or passed over. */
    long lastDelivered = Names.NONE;

    /** The open calls up to this one may have been given to an earlier incarnation. */
    long lastGivenEarlier = Names.NONE;

    long deliveredCalls;
    long deliveredBytes;

    /** Whether its {@link Claims} have been made. A session that format 1 or 2 saved has none until an incarnation ends. */
    boolean hasClaims;

    long unclaimedObjects;
    long passedOverCalls;

    /** Where the search for the calls that were passed over has got to, or none. */
    long goBackFrom = Names.NONE;

    /** The key that its {@link LabelWalk} has got to, if one is under way. */
    byte @Nullable [] labelsFrom;

    /** Whether it had a connection when that was last looked at. */
    public boolean wasConnected;

    public long alarmMillis;

    Session(long id, byte[] nameKey, boolean isLasting) {
        this.id = id;
        maker = Names.maker(id);
        this.nameKey = nameKey;
        this.isLasting = isLasting;
    }

    /** How long it outlives its connection. */
    public long lifetimeMillis(Settings settings) {
        if (isLasting) {
            return settings.lastingSessionMillis();
        }
        boolean isConfirmed = savedRequest > 0 || events.head() > 0;
        return isConfirmed ? settings.sessionMillis() : Math.min(UNCONFIRMED_MILLIS, settings.sessionMillis());
    }

    /** The last serial number that a request may use. Each act can make two names, and to skip many would use the kernel's up. */
    long reach(int acts) {
        long offset = Math.max(lastSerial - lease, -1) + 2L * acts + SKIPPED_SERIALS;
        return offset < LEASE_SERIALS ? lease + offset : nextLease + offset - LEASE_SERIALS;
    }

    /** No later call has been given to a process. Between incarnations, calls are only passed over. */
    public long lastGiven() {
        return hasIncarnation ? lastDelivered : Names.NONE;
    }

    boolean isGoingBack() {
        return goBackFrom != Names.NONE;
    }

    boolean isLeased(long serial) {
        return (serial >= lease && serial < lease + LEASE_SERIALS)
                || (serial >= nextLease && serial < nextLease + LEASE_SERIALS);
    }

    void write(Encoder out) {
        out.name(id)
                .bytes(nameKey)
                .flag(isLasting)
                .number(epoch)
                .flag(hasIncarnation)
                .number(incarnation);
        out.number(savedRequest).number(lease).number(nextLease).number(lastSerial);
        events.write(out);
        out.number(eventBytes)
                .name(sweepFrom)
                .number(openCalls)
                .name(lastDelivered)
                .number(deliveredCalls);
        out.number(deliveredBytes).flag(wasConnected).number(alarmMillis).number(keptNames);
        out.number(maker).flag(hasClaims);
        if (hasClaims) {
            out.number(unclaimedObjects)
                    .number(passedOverCalls)
                    .name(goBackFrom)
                    .name(lastGivenEarlier)
                    .number(openedMillis);
        }
        if (labelsFrom != null) {
            out.bytes(labelsFrom);
        }
    }

    public static Session read(Decoder in) {
        Session session = new Session(in.name(), in.bytes(), in.flag());
        session.epoch = in.number();
        session.hasIncarnation = in.flag();
        session.incarnation = in.number();
        session.savedRequest = in.number();
        session.lease = in.number();
        session.nextLease = in.number();
        session.lastSerial = in.number();
        session.events = Span.read(in);
        session.eventBytes = in.number();
        session.sweepFrom = in.name();
        session.openCalls = in.number();
        session.lastDelivered = in.name();
        session.deliveredCalls = in.number();
        session.deliveredBytes = in.number();
        session.wasConnected = in.flag();
        session.alarmMillis = in.number();
        session.keptNames = in.number();
        session.maker = in.count();
        session.hasClaims = in.flag();
        if (session.hasClaims) {
            session.unclaimedObjects = in.number();
            session.passedOverCalls = in.number();
            session.goBackFrom = in.name();
            session.lastGivenEarlier = in.name();
            session.openedMillis = in.number();
        }
        session.labelsFrom = in.remaining() == 0 ? null : in.bytes();
        return session;
    }
}
