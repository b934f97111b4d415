package dev.vatline.cluster;

import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.UpgradeProgress;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.migration.RaiseConditions;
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
import java.util.function.Supplier;

/** Asks any cluster, local or not, how it is. */
public final class Inspector implements AutoCloseable {
    private static final Duration ASK_PATIENCE = Duration.ofSeconds(3);
    private static final long POLL_MILLIS = 50;

    private final NettyLoop loop = NettyLoop.start("inspector");
    private final ClientOptions options;
    private final AdminClient admin;

    public Inspector(ClientOptions options) {
        this.options = options;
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
        return ask(admin, new AdminRequest.Status(), Duration.ZERO) instanceof AdminReply.Reports reports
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
     * Founds the cluster with this inspector's token as its first, waits until it serves, and returns its id. A new cluster gets its nodes' newest
     * version. Throws if the nodes refuse, or the time is up. It is safe to repeat.
     *
     * @param key a founder's
     * @param waiting hears again and again what it waits for, and can end the wait by throwing
     */
    public long found(Tls key, Duration limit, Consumer<String> waiting) {
        var patience = new Patience(limit, waiting);
        var founder = new AdminClient(loop, new NettyNetwork(key), options.addresses(), "");
        var request = new AdminRequest.Found(Optional.of(Tokens.digest(options.token())));
        patience.await(AdminReply.Done.class, () -> ask(founder, request, ASK_PATIENCE));
        ClusterMetadata metadata = awaitMetadata(patience);
        while (true) {
            AdminReply.Reports reports = patience.await(AdminReply.Reports.class, () -> ask(new AdminRequest.Status()));
            Health health = new Health(reports);
            Optional<String> remaining;
            if (!health.isServing()) {
                remaining = Optional.of(health.problems().getFirst());
            } else {
                remaining = metadata.restoredKernels() > 0 ? Optional.empty() : raiseToNewest(reports);
            }
            if (remaining.isEmpty()) {
                return metadata.fingerprint();
            }
            patience.pause(remaining.get());
        }
    }

    /** Waits for the map's leader to give its metadata. Throws if the token is refused, or the time is up. */
    public ClusterMetadata awaitMetadata(Duration limit, Consumer<String> waiting) {
        return awaitMetadata(new Patience(limit, waiting));
    }

    private ClusterMetadata awaitMetadata(Patience patience) {
        return patience.await(AdminReply.Chartered.class, () -> ask(new AdminRequest.ReadCharter()))
                .metadata();
    }

    private record Patience(long startNanos, Duration limit, Consumer<String> waiting) {
        Patience(Duration limit, Consumer<String> waiting) {
            this(System.nanoTime(), limit, waiting);
        }

        <T extends AdminReply> T await(Class<T> wanted, Supplier<AdminReply> ask) {
            AdminReply reply = ask.get();
            for (; reply instanceof AdminReply.Unavailable; reply = ask.get()) {
                pause(reply.reason());
            }
            if (!wanted.isInstance(reply)) {
                throw new IllegalStateException(Labels.printable(reply.reason()));
            }
            return wanted.cast(reply);
        }

        void pause(String trouble) {
            if (System.nanoTime() - startNanos >= limit.toNanos()) {
                throw new IllegalStateException(
                        "after %d s: %s".formatted(limit.toSeconds(), Labels.printable(trouble)));
            }
            waiting.accept(Labels.printable(trouble));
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
            // A new cluster has no conditions, but the command may have been repeated on one that has served.
            Probe probe = new Probe(admin, CompletableFuture::join, (_, _) -> {});
            if (!new RaiseConditions(probe, reports.clusterVersion())
                    .unanswered(List.of())
                    .isEmpty()) {
                return Optional.of(
                        "the cluster cannot be raised to version " + newest + " yet: see `vatline cluster-version`");
            }
            AdminReply reply = ask(new AdminRequest.Amend(new MetadataChange.Raise(newest)));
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
    public void amend(MetadataChange amendment) {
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
        return ask(admin, request, ASK_PATIENCE);
    }

    private static AdminReply ask(AdminClient admin, AdminRequest request, Duration patience) {
        // The reply never comes if the loop is closed meanwhile.
        return admin.ask(request, patience)
                .completeOnTimeout(new AdminReply.Unavailable("no node answers"), 1, TimeUnit.MINUTES)
                .join();
    }
}
