package dev.vatline.node.diagnosis;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Breakage;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.Labels;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Finds the one row that decides a promise, and has its kernel break the promise there. */
public final class Breaker {
    public static final int REASON_CHARACTERS = 1000;

    /**
     * What has been broken.
     *
     * @param call the call whose result it was, which stays in its queue and may yet run. Null if it had a resolver.
     */
    public record Broken(
            String promise, int kernel, @Nullable String call, String reason) {}

    /** The promise is as it was. */
    public static final class Declined extends RuntimeException {
        private static final long serialVersionUID = 1;

        Declined(String message) {
            super(Labels.printable(message));
        }
    }

    private final Probe probe;
    private final Locator locator;
    private final long promise;
    private final String reason;

    private Breaker(Probe probe, long promise, String reason) {
        this.probe = probe;
        this.locator = new Locator(probe);
        this.promise = promise;
        this.reason = reason;
    }

    /** Throws {@link Declined} if that cannot be done for all of its holders alike, and {@link NoSuchElementException} if no kernel has it. */
    public static Broken breakPromise(Probe probe, long promise, String reason) {
        if (reason.length() > REASON_CHARACTERS) {
            throw new IllegalArgumentException("a reason can have at most " + REASON_CHARACTERS + " characters");
        }
        return new Breaker(probe, promise, reason).run();
    }

    private Broken run() {
        Locator.Holders holders = locator.holders(promise);
        Found<Fact.Home> place = holders.place();
        if (place != null) {
            return atPlace(place.kernel(), place.fact());
        }
        if (holders.untold() == null) {
            throw probe.silentKernels().isEmpty()
                    ? new NoSuchElementException(
                            Names.show(promise) + " was not broken: it has settled, or does not exist")
                    : declined("no kernel that answers has it");
        }
        return atDecider(promise);
    }

    /** A hidden place is known only to the forwarder before it, so breaking it breaks no other promise. */
    private Broken atPlace(int firstKernel, Fact.Home first) {
        int kernel = firstKernel;
        Fact.Home place = first;
        for (int steps = 0; place.isResolved(); steps++) {
            long next = place.forwarder();
            if (!Names.isPromise(next)) {
                throw declined("it has settled");
            }
            kernel = place.forwarderHome();
            place = locator.place(kernel, next);
            if (place == null) {
                throw underWay();
            }
            if (!place.isHidden() || steps == Limits.PATH_PROMISES) {
                throw shares(next);
            }
        }
        if (place.cause() == Names.NONE) {
            return atDecider(place.name());
        }
        if (isOfDirectory(place.cause())) {
            throw ofDirectory();
        }
        if (Names.kind(place.cause()) == Names.Kind.RESOLVER || Names.kind(place.cause()) == Names.Kind.RECORD) {
            return order(kernel, new Breakage(Space.PLACES, place.name(), 0, place.name(), reason), null);
        }
        return atCall(kernel, locator.callOf(kernel, place), place.name());
    }

    private Broken atDecider(long name) {
        return switch (locator.decider(name)) {
            case Found<Fact>(int kernel, Fact.Resting call) -> atCall(kernel, call, name);
            case Found<Fact>(int _, Fact.Home place) -> throw shares(place.name());
            case null, default -> throw underWay();
        };
    }

    private Broken atCall(int kernel, Fact.@Nullable Resting call, long name) {
        if (call == null
                || call.kind() != Fact.Resting.Kind.CALL
                || call.space() == Space.OUTBOXES
                || call.space() == Space.PARKED) {
            throw underWay();
        }
        if (Names.isHost(call.target())) {
            throw ofDirectory();
        }
        return order(kernel, new Breakage(call.space(), call.owner(), call.index(), name, reason), Words.of(call));
    }

    private Broken order(int named, Breakage breakage, @Nullable String call) {
        int kernel = probe.serving(named);
        return switch (probe.ask(kernel, new AdminRequest.Break(kernel, breakage))) {
            case AdminReply.Done _ -> new Broken(Names.show(promise), kernel, call, reason);
            // The kernel remembers only its last order, so another operator's may have hidden a repeat of this one.
            case AdminReply.Refused(String why) ->
                throw new IllegalStateException(Labels.printable(why) + "; `vatline why` shows what has become of it");
            default ->
                throw new IllegalStateException("kernel " + kernel
                        + " did not answer, so the promise may or may not be broken; `vatline why` shows which");
        };
    }

    /** Whether a place's cause is a host, a move that a host has started, or the resolver of a host's step. */
    private boolean isOfDirectory(long cause) {
        if (Names.kind(cause) != Names.Kind.RESOLVER) {
            return Names.isHost(cause) || Names.isSystemVat(cause);
        }
        return locator.holders(cause).entries().stream()
                .anyMatch(entry -> Names.isSystemVat(entry.fact().holder()));
    }

    private Declined ofDirectory() {
        return declined("the directory decides it, and must learn its true outcome; `vatline why` shows what to mend");
    }

    private Declined shares(long other) {
        return declined("it has the outcome of " + Names.show(other)
                + ", so break that one, which breaks it for that one's holders too");
    }

    private Declined underWay() {
        return declined(
                "its call or its answer is between kernels or at a gate, and some holder could still get the real outcome; `vatline why` shows what to mend");
    }

    private Declined declined(String why) {
        return new Declined(Names.show(promise) + " was not broken: " + why);
    }
}
