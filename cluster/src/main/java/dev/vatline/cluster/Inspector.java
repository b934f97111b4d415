package dev.vatline.cluster;

import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.charter.Amendment;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.charter.Labels;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.platform.netty.NettyLoop;
import dev.vatline.platform.netty.NettyNetwork;
import dev.vatline.platform.tls.Tls;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** Asks any cluster, local or not, how it is. */
public class Inspector implements AutoCloseable {
    private static final Duration ASK_PATIENCE = Duration.ofSeconds(3);
    private static final long POLL_MILLIS = 50;

    private final NettyLoop loop;
    private final AdminClient admin;

    public Inspector(ClientOptions options) {
        Tls tls = Tls.forClient(Objects.requireNonNull(options.authority()));
        loop = NettyLoop.start("inspector");
        admin = new AdminClient(loop, new NettyNetwork(tls), options.addresses(), options.token());
    }

    /** All that is wrong or unfinished, also a kernel that its first replica does not lead. */
    public static List<String> troubles(Health health) {
        List<String> problems = health.problems();
        return problems.isEmpty() && !health.isEven() ? List.of("leadership is not evenly spread") : problems;
    }

    public AdminClient client() {
        return admin;
    }

    /** Reads the kernels' rows. */
    public Probe probe() {
        return new Probe(admin, CompletableFuture::join, (_, _) -> {});
    }

    /** Throws if no node answers. */
    public Health health() {
        return switch (ask(new AdminRequest.Status())) {
            case AdminReply.Reports reports -> new Health(reports);
            case AdminReply other -> throw new IllegalStateException(reason(other));
        };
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
                    : List.of(reason(reply));
            if (complaints.isEmpty() || System.nanoTime() - startNanos >= limit.toNanos()) {
                return complaints;
            }
            Tools.sleep(POLL_MILLIS);
        }
    }

    /**
     * Founds the cluster, and waits until it serves. Returns false if it was running already. Throws if it has run before
     * and its map has no leader now, or if the time is up.
     *
     * @param waiting hears again and again what it waits for, and can end the wait by throwing
     */
    public boolean found(Duration limit, Consumer<String> waiting) {
        long startNanos = System.nanoTime();
        boolean isNew = false;
        while (true) {
            // A keeper that restarts before the first election forgets that it was asked.
            AdminReply verdict = ask(new AdminRequest.Found());
            isNew |= verdict instanceof AdminReply.Done;
            AdminReply state = verdict instanceof AdminReply.Unavailable ? verdict : ask(new AdminRequest.Status());
            Health health = state instanceof AdminReply.Reports reports ? new Health(reports) : null;
            if (health != null && health.lead(Charter.KEEPERS) != null && (!isNew || health.isServing())) {
                return isNew;
            }
            if (!isNew && verdict instanceof AdminReply.Refused(String reason)) {
                throw new IllegalStateException(Labels.printable(reason));
            }
            String trouble = Labels.printable(
                    health == null ? reason(state) : health.problems().getFirst());
            if (System.nanoTime() - startNanos >= limit.toNanos()) {
                throw new IllegalStateException("after %d s: %s".formatted(limit.toSeconds(), trouble));
            }
            waiting.accept(trouble);
            Tools.sleep(POLL_MILLIS);
        }
    }

    /** Throws if the cluster does not make the change. */
    void amend(Amendment amendment) {
        AdminReply reply = admin.ask(new AdminRequest.Amend(amendment)).join();
        if (!(reply instanceof AdminReply.Done)) {
            throw new IllegalStateException(reason(reply));
        }
    }

    /** Forgets every failure that nobody observed, as an operator would who expects them. */
    public void dismissFailures() {
        new Incidents(probe(), Space.FAILURES, null, null).decideAll(AdminRequest.Decide.Action.DISMISS, "");
    }

    @Override
    public void close() {
        loop.close();
    }

    private AdminReply ask(AdminRequest request) {
        // The reply never comes if the loop is closed meanwhile.
        return admin.ask(request, ASK_PATIENCE)
                .completeOnTimeout(new AdminReply.Unavailable("no node answers"), 1, TimeUnit.MINUTES)
                .join();
    }

    private static String reason(AdminReply reply) {
        return switch (reply) {
            case AdminReply.Refused(String reason) -> reason;
            case AdminReply.Unavailable(String reason) -> reason;
            default -> "an unexpected reply";
        };
    }
}
