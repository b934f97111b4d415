package dev.vatline.cluster;

import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.UpgradeProgress;
import dev.vatline.node.charter.Amendment;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.charter.Labels;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.telemetry.TraceId;
import dev.vatline.node.telemetry.TraceSpan;
import dev.vatline.platform.netty.NettyLoop;
import dev.vatline.platform.netty.NettyNetwork;
import dev.vatline.platform.tls.Tls;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** Asks any cluster, local or not, how it is. */
public final class Inspector implements AutoCloseable {
    private static final Duration ASK_PATIENCE = Duration.ofSeconds(3);
    private static final long POLL_MILLIS = 50;

    private final NettyLoop loop = NettyLoop.start("inspector");
    private final AdminClient admin;

    public Inspector(ClientOptions options) {
        Tls tls = Tls.forClient(Objects.requireNonNull(options.authority()));
        admin = new AdminClient(loop, new NettyNetwork(tls), options.addresses(), options.token());
    }

    /** All that is wrong or unfinished, also a kernel that its first replica does not lead. */
    public static List<String> troubles(Health health) {
        List<String> problems = health.problems();
        return problems.isEmpty() && !health.isEven() ? List.of("leadership is not evenly spread") : problems;
    }

    /** Throws if no node answers. */
    public Health health() {
        return switch (ask(new AdminRequest.Status())) {
            case AdminReply.Reports reports -> new Health(reports);
            case AdminReply other -> throw new IllegalStateException(other.reason());
        };
    }

    /** Asks one node once, and so does not wait out an election. Empty if that node does not answer. */
    public Optional<Health> look() {
        return ask(new AdminRequest.Status(), Duration.ZERO) instanceof AdminReply.Reports reports
                ? Optional.of(new Health(reports))
                : Optional.empty();
    }

    /** Looks again and again until the judge has no complaint, and returns those that are left when the time is up. */
    public List<String> await(Duration limit, Function<Health, List<String>> judge) {
        return await(limit, judge, () -> {});
    }

    /** As {@link #await(Duration, Function)}, with a check before each look that can end the wait by throwing. */
    public List<String> await(Duration limit, Function<Health, List<String>> judge, Runnable check) {
        long startNanos = System.nanoTime();
        while (true) {
            check.run();
            AdminReply reply = ask(new AdminRequest.Status());
            List<String> complaints = reply instanceof AdminReply.Reports reports
                    ? judge.apply(new Health(reports))
                    : List.of(reply.reason());
            if (complaints.isEmpty() || System.nanoTime() - startNanos >= limit.toNanos()) {
                return complaints;
            }
            Tools.sleep(POLL_MILLIS);
        }
    }

    /**
     * Founds the cluster at its nodes' newest version, and waits until it serves. Returns false if it was running already. Throws if it has run before
     * and its map has no leader now, or if the time is up.
     *
     * @param waiting hears again and again what it waits for, and can end the wait by throwing
     */
    public boolean found(Duration limit, Consumer<String> waiting) {
        return found(limit, waiting, () -> {});
    }

    /** As {@link #found(Duration, Consumer)}. It runs {@code begun} once the nodes agree, since they then go on even if it throws. */
    public boolean found(Duration limit, Consumer<String> waiting, Runnable begun) {
        long startNanos = System.nanoTime();
        boolean isNew = false;
        while (true) {
            // A keeper that restarts before the first election forgets that it was asked.
            AdminReply verdict = ask(new AdminRequest.Found());
            if (!isNew && verdict instanceof AdminReply.Done) {
                isNew = true;
                begun.run();
            }
            AdminReply state = verdict instanceof AdminReply.Unavailable ? verdict : ask(new AdminRequest.Status());
            Health health = state instanceof AdminReply.Reports reports ? new Health(reports) : null;
            String trouble;
            if (health != null && health.lead(Charter.KEEPERS) != null && (!isNew || health.isServing())) {
                Optional<String> remaining = isNew ? raiseToNewest((AdminReply.Reports) state) : Optional.empty();
                if (remaining.isEmpty()) {
                    return isNew;
                }
                trouble = remaining.get();
            } else if (!isNew && verdict instanceof AdminReply.Refused(String reason)) {
                throw new IllegalStateException(Labels.printable(reason));
            } else {
                trouble = health == null ? state.reason() : health.problems().getFirst();
            }
            trouble = Labels.printable(trouble);
            if (System.nanoTime() - startNanos >= limit.toNanos()) {
                throw new IllegalStateException("after %d s: %s".formatted(limit.toSeconds(), trouble));
            }
            waiting.accept(trouble);
            Tools.sleep(POLL_MILLIS);
        }
    }

    /** A new cluster has no release to go back to, so it gets the newest version that its nodes share. Says what remains of that. */
    private Optional<String> raiseToNewest(AdminReply.Reports reports) {
        int newest = reports.nodes().stream()
                .mapToInt(node -> node.versions().newest())
                .min()
                .orElseThrow();
        if (reports.clusterVersion() < newest) {
            AdminReply reply = ask(new AdminRequest.Amend(new Amendment.Raise(newest)));
            if (!(reply instanceof AdminReply.Done)) {
                return Optional.of(reply.reason());
            }
        } else if (new UpgradeProgress(reports).isMigrated()) {
            return Optional.empty();
        }
        return Optional.of("not every node is at version " + newest + " yet");
    }

    /** Whether one node gets an answer from another now, over their own connection. A no takes two seconds. */
    public boolean reaches(int from, int to) {
        return ask(new AdminRequest.Sound(from, to)) instanceof AdminReply.RoundTrip trip && !trip.isDiverted();
    }

    /** What the nodes still have of a trace, in the order of their starts. */
    public List<TraceSpan> spans(TraceId trace) {
        return ask(new AdminRequest.ReadTrace(trace)) instanceof AdminReply.Spans reply ? reply.spans() : List.of();
    }

    /** Throws if the cluster does not make the change. */
    void amend(Amendment amendment) {
        admin.ask(new AdminRequest.Amend(amendment)).join().expect(AdminReply.Done.class);
    }

    /** Forgets every failure that nobody observed, as an operator would who expects them. */
    public void dismissFailures() {
        Probe probe = new Probe(admin, CompletableFuture::join, (_, _) -> {});
        new Incidents(probe, Space.FAILURES, null, null).decideAll(AdminRequest.Decide.Action.DISMISS, "");
    }

    @Override
    public void close() {
        loop.close();
    }

    private AdminReply ask(AdminRequest request) {
        return ask(request, ASK_PATIENCE);
    }

    private AdminReply ask(AdminRequest request, Duration patience) {
        // The reply never comes if the loop is closed meanwhile.
        return admin.ask(request, patience)
                .completeOnTimeout(new AdminReply.Unavailable("no node answers"), 1, TimeUnit.MINUTES)
                .join();
    }
}
