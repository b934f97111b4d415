package dev.vatline.client;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;

/**
 * Only the garbage collector can tell that a program has ignored a failed result, and an idle process may not run it for
 * days. So this asks for a collection when a failure has gone unseen for a second in which there was none. The loop owns it.
 */
final class IgnoredFailures {
    private static final long PERIOD_NANOS = 1_000_000_000L;

    private final Environment environment;
    private final Runnable collected;
    private List<Held.Claim> recent = new ArrayList<>();

    IgnoredFailures(Environment environment, Runnable collected) {
        this.environment = environment;
        this.collected = collected;
    }

    void watch(Held.Claim failed) {
        if (environment.threads().collects() && failed.look == Held.Look.UNSEEN) {
            recent.add(failed);
            if (recent.size() == 1) {
                var _ = environment.loop().schedule(PERIOD_NANOS, this::startWaiting);
            }
        }
    }

    private void startWaiting() {
        List<Held.Claim> failed = recent;
        recent = new ArrayList<>();
        var garbage = new WeakReference<>(new Object());
        var _ = environment.loop().schedule(PERIOD_NANOS, () -> {
            if (failed.stream().anyMatch(claim -> claim.look == Held.Look.UNSEEN)) {
                if (!garbage.refersTo(null)) {
                    System.gc();
                }
                collected.run();
            }
        });
    }
}
