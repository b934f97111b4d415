package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.store.Space;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Follows a promise from place to place, to the call, the resolver or the connection that it waits for. */
public final class Why {
    private static final int SHOWN_HOLDERS = 10;
    private static final int WALKED_FORWARDERS = 12;
    private static final int MOST_FORWARDERS = 300;
    private static final int SEARCHED_BYTES = 16 << 20;
    private static final int SEARCHED_FRAMES = 50_000;

    final Probe probe;
    final Locator locator;
    final Trail trail = new Trail();
    final Traffic traffic;
    final FrameWaits frames;

    private int forwarders;
    private long queuedFrames;
    private long queuedBytes;

    private Why(Probe probe) {
        this.probe = probe;
        locator = new Locator(probe);
        traffic = new Traffic(probe, locator, trail);
        frames = new FrameWaits(this, probe, locator, trail);
    }

    /** Kernels are read one after another, so in a chain that is moving, some steps may be a moment old. */
    public static Explanation explain(Probe probe, long promise) {
        return new Why(probe).explain(promise);
    }

    private Explanation explain(long promise) {
        Locator.Holders holders = locator.holders(promise);
        Found<Fact.Home> place = holders.place();
        Found<Fact.Holding> untold = holders.untold();
        Long ageMillis = null;
        if (untold != null) {
            ageMillis = probe.ageMillis(untold.kernel(), untold.fact().sinceMillis());
        }
        if (place != null) {
            ageMillis = Math.max(
                    Objects.requireNonNullElse(ageMillis, 0L),
                    probe.ageMillis(place.kernel(), place.fact().sinceMillis()));
            place(
                    place.kernel(),
                    place.fact(),
                    untold == null ? Names.NONE : untold.fact().ticket());
        } else if (untold != null) {
            entry(untold.kernel(), untold.fact());
        }
        boolean isWaiting = untold != null
                || (place != null
                        && (!place.fact().isResolved()
                                || Names.isPromise(place.fact().forwarder())));
        Explanation.State state = isWaiting
                ? Explanation.State.WAITING
                : place != null || holders.count() > 0
                        ? Explanation.State.SETTLED
                        : probe.silentKernels().isEmpty() ? Explanation.State.GONE : Explanation.State.UNKNOWN;
        List<Explanation.Holder> shown = holders.entries().stream()
                .limit(SHOWN_HOLDERS)
                .map(entry -> new Explanation.Holder(
                        locator.who(entry.fact().holder()),
                        entry.kernel(),
                        !entry.fact().isUnresolved(),
                        entry.fact().failure()))
                .toList();
        return new Explanation(
                Names.show(promise),
                state,
                ageMillis,
                queuedFrames,
                queuedBytes,
                shown,
                holders.count(),
                trail.waits(),
                probe.silentKernels());
    }

    /** A promise that its holder has not been told of. */
    void entry(int kernel, Fact.Holding entry) {
        if (entry.hasPlace()) {
            follow(kernel, entry.name(), entry.home(), entry.ticket(), probe.ageMillis(kernel, entry.sinceMillis()));
            return;
        }
        trail.visit(
                kernel,
                entry.name(),
                () -> trail.add(
                        Wait.Kind.RESULT,
                        kernel,
                        entry.name(),
                        probe.ageMillis(kernel, entry.sinceMillis()),
                        Names.show(entry.name()) + " is the result of a call by " + locator.who(entry.holder())
                                + ", which only waits for it",
                        () -> decider(kernel, entry.ticket())));
    }

    /** A promise at its home. {@code ticket} is that of a holder who has not been told, if one is known. */
    void place(int kernel, Fact.Home place, long ticket) {
        trail.visit(kernel, place.name(), () -> {
            if (trail.isOnlyForwarded()) {
                queuedFrames += place.queuedFrames();
                queuedBytes += place.queuedBytes();
            }
            if (place.isResolved()) {
                resolved(kernel, place, ticket);
            } else {
                unresolved(kernel, place);
            }
        });
    }

    private void follow(int from, long promise, int home, long ticket, @Nullable Long waitedMillis) {
        Fact.Home place = locator.place(home, promise);
        if (place != null) {
            place(home, place, ticket);
            return;
        }
        String text = Names.show(promise) + " waits on a call to " + probe.site(home);
        trail.visit(
                from,
                promise,
                () -> trail.add(Wait.Kind.RESULT, home, promise, waitedMillis, text, () -> {
                    Found<Fact> found = locator.decider(promise);
                    show(
                            from,
                            found == null && ticket != promise && ticket != Names.NONE
                                    ? locator.decider(ticket)
                                    : found,
                            ticket);
                }));
    }

    private void resolved(int kernel, Fact.Home place, long ticket) {
        long next = place.forwarder();
        if (Names.isPromise(next) && place.isHidden() && place.queuedFrames() == 0) {
            passOver(kernel, place, ticket);
            return;
        }
        if (Names.isPromise(next)) {
            trail.add(
                    Wait.Kind.FORWARDED,
                    kernel,
                    place.name(),
                    null,
                    subject(kernel, place) + " has the outcome of " + Names.show(next),
                    () -> follow(kernel, next, place.forwarderHome(), ticket, null));
            return;
        }
        String text = subject(kernel, place) + " has settled" + (next == Names.NONE ? "" : " to " + Names.show(next))
                + (ticket == Names.NONE ? "" : ", and a holder has yet to hear");
        trail.add(Wait.Kind.DECIDED, kernel, place.name(), null, text, () -> {
            if (place.queuedFrames() > 0) {
                traffic.draining(kernel, place);
            } else if (ticket != Names.NONE) {
                decider(kernel, ticket);
            }
        });
    }

    /** A hidden forwarder is not worth a line. A long chain leaves a long row of them, and then its end is searched for. */
    private void passOver(int kernel, Fact.Home place, long ticket) {
        Found<Fact> end = ++forwarders == WALKED_FORWARDERS && ticket != Names.NONE ? locator.decider(ticket) : null;
        if (end instanceof Found<Fact>(int home, Fact.Resting call)
                && call.place() != Names.NONE
                && call.space() != Space.OUTBOXES) {
            follow(kernel, call.place(), home, ticket, null);
        } else if (end != null) {
            show(kernel, end, ticket);
        } else if (forwarders < MOST_FORWARDERS) {
            follow(kernel, place.forwarder(), place.forwarderHome(), ticket, null);
        } else {
            trail.add(
                    Wait.Kind.MORE,
                    kernel,
                    place.forwarder(),
                    null,
                    "the chain goes on at " + Names.show(place.forwarder()));
        }
    }

    private void unresolved(int kernel, Fact.Home place) {
        long cause = place.cause();
        long name = place.name();
        long ageMillis = probe.ageMillis(kernel, place.sinceMillis());
        String subject = subject(kernel, place);
        if (cause == Names.NONE) {
            trail.add(
                    Wait.Kind.RESULT,
                    kernel,
                    name,
                    ageMillis,
                    subject + " waits for the last of many tail calls",
                    () -> decider(kernel, name));
            return;
        }
        switch (Names.kind(cause)) {
            case RESOLVER ->
                trail.add(
                        Wait.Kind.UNDECIDED,
                        kernel,
                        name,
                        ageMillis,
                        subject + " waits for its resolver " + Names.show(cause) + " to be used",
                        () -> new ResolverWaits(this, probe, locator, trail).explain(cause));
            case RECORD ->
                trail.add(
                        Wait.Kind.UNDECIDED,
                        kernel,
                        name,
                        ageMillis,
                        subject
                                + (Names.isSystemVat(cause)
                                        ? " waits for a vat's move"
                                        : " waits for room on a connection"),
                        () -> traffic.connections(cause, Fact.Flow::wantsRoom));
            case OBJECT, PROMISE ->
                trail.add(Wait.Kind.RESULT, kernel, name, ageMillis, subject + " is the result of a call", () -> {
                    call(kernel, place);
                });
        }
    }

    /** A call on an unresolved promise can only be in its queue, so a very long queue is not read just for its method's name. */
    private void call(int kernel, Fact.Home result) {
        Fact.Home target = Names.isPromise(result.cause()) ? locator.place(kernel, result.cause()) : null;
        if (target != null
                && !target.isResolved()
                && (target.queuedBytes() > SEARCHED_BYTES || target.queuedFrames() > SEARCHED_FRAMES)) {
            trail.add(
                    Wait.Kind.QUEUED,
                    kernel,
                    target.name(),
                    null,
                    "the call is queued in " + Names.show(target.name()),
                    () -> place(kernel, target, Names.NONE));
            return;
        }
        Fact.Resting call = locator.callOf(kernel, result);
        if (call == null) {
            traffic.notFound(kernel);
        } else {
            frames.explain(kernel, call);
        }
    }

    private void decider(int from, long ticket) {
        show(from, locator.decider(ticket), ticket);
    }

    private void show(int from, @Nullable Found<Fact> found, long ticket) {
        switch (found) {
            case Found<Fact>(int kernel, Fact.Resting frame) -> frames.explain(kernel, frame);
            case Found<Fact>(int kernel, Fact.Home place) ->
                place(kernel, place, place.isResolved() ? Names.NONE : ticket);
            case null, default -> traffic.notFound(from);
        }
    }

    private String subject(int kernel, Fact.Home place) {
        String queue = place.queuedFrames() == 0
                ? ""
                : ", with " + Words.count(place.queuedFrames(), "frame") + " of " + Words.size(place.queuedBytes())
                        + " queued behind it,";
        return Names.show(place.name()) + " in " + probe.site(kernel) + queue;
    }
}
