package dev.vatline.gateway.capnweb;

import dev.vatline.api.Failure;
import dev.vatline.client.Relay;
import dev.vatline.platform.Loop;
import dev.vatline.values.Handle;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Scope;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Puts the failures of calls that JavaScript neither awaited nor used on the operator's list. The cluster cannot, since it
 * has told them to the gateway.
 */
final class UnseenFailures {
    /** The cluster lists the failure of a result that was let go in time. Most settle too soon for that, and within this. */
    private static final long WATCH_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Relay relay;
    private final Loop loop;
    private final Set<Handle> watched = new HashSet<>();
    private Runnable whenIdle = () -> {};

    UnseenFailures(Relay relay, Loop loop) {
        this.relay = relay;
        this.loop = loop;
    }

    /** Takes over a result that JavaScript has let go without a look. */
    void watch(Handle result) {
        watched.add(result);
        Loop.Timer timer = loop.schedule(WATCH_NANOS, () -> letGo(result));
        relay.whenSettled(result, () -> {
            timer.cancel();
            letGo(result);
        });
    }

    /** Makes a one-way call fail in the same way. Only one that is never delivered can fail as not run. */
    void report(Failure failure) {
        Scope scope = relay.scope();
        try {
            if (failure.certainty() == Failure.Certainty.NOT_RUN) {
                Handle broken = scope.broken(Outcomes.rejection(failure, Problems.ORIGIN));
                scope.tell(broken, Value.EMPTY);
                relay.drop(broken);
            } else {
                relay.frontDesk().fail(Outcomes.toFailure(Outcomes.rejection(failure, Problems.ORIGIN)));
            }
        } catch (Failure _) {
            // The session has ended, and JavaScript is told that.
        }
    }

    void whenIdle(Runnable task) {
        whenIdle = task;
        if (watched.isEmpty()) {
            task.run();
        }
    }

    private void letGo(Handle result) {
        if (watched.remove(result)) {
            if (relay.scope().outcome(result) instanceof Outcome.Failure failure) {
                report(Outcomes.toFailure(failure));
            }
            relay.drop(result);
            whenIdle(whenIdle);
        }
    }
}
