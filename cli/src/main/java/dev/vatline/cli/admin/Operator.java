package dev.vatline.cli.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.vatline.cli.ClusterOptions;
import dev.vatline.client.ClientOptions;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Administration;
import dev.vatline.node.admin.Health;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.netty.NettyLoop;
import dev.vatline.platform.netty.NettyNetwork;
import dev.vatline.platform.tls.Tls;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** A mixin that is a command's way to its cluster. A refusal becomes an exception, whose message is what the user sees. */
final class Operator {
    private static final Duration POLL = Duration.ofMillis(500);

    /** While a node is dead, each new leader of the map takes nine seconds to learn who is alive. This allows for several. */
    private static final Duration CHECK_INS_PATIENCE = Duration.ofMinutes(1);

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    private @Nullable AdminClient client;

    /** It is made at its first use, so a command's own checks come first. Its loop ends with the process. */
    AdminClient client() {
        if (client == null) {
            ClientOptions options = cluster.operatorOptions();
            NettyNetwork network = new NettyNetwork(Tls.forClient(Objects.requireNonNull(options.authority())));
            client =
                    new AdminClient(NettyLoop.start("vatline-operator"), network, options.addresses(), options.token());
        }
        return client;
    }

    <T extends AdminReply> T ask(AdminRequest request, Class<T> expected) {
        return client().ask(request).join().expect(expected);
    }

    Probe probe() {
        return new Probe(client(), CompletableFuture::join, (_, _) -> {});
    }

    void amend(MetadataChange amendment) {
        boolean needsCheckIns =
                amendment instanceof MetadataChange.Drain || amendment instanceof MetadataChange.Replace;
        Duration patience = needsCheckIns ? CHECK_INS_PATIENCE : Administration.USUAL_PATIENCE;
        client().ask(new AdminRequest.Amend(amendment), patience).join().expect(AdminReply.Done.class);
    }

    /** The same, and waits until the nodes have the change. It names those that do not. */
    @CanIgnoreReturnValue
    boolean amendEverywhere(MetadataChange amendment) {
        amend(amendment);
        List<String> behind = client().awaitMap(AdminClient.ELECTION_PATIENCE).join();
        if (!behind.isEmpty()) {
            System.err.println("These nodes have not confirmed the change, and follow it only once they hear of it: "
                    + String.join(", ", behind));
        }
        return behind.isEmpty();
    }

    /** As the keepers have it. Unlike a status, this waits for no silent node. */
    ClusterMetadata metadata() {
        return ask(new AdminRequest.ReadCharter(), AdminReply.Chartered.class).metadata();
    }

    AdminReply.Reports status() {
        return ask(new AdminRequest.Status(), AdminReply.Reports.class);
    }

    /**
     * Returns the first status that passes the test, or the last one in time. Says what it is waiting for, which may be
     * for any node to start.
     */
    AdminReply.Reports await(Predicate<AdminReply.Reports> isDone, Duration limit) throws InterruptedException {
        long startNanos = System.nanoTime();
        String said = "";
        Set<String> silences = new HashSet<>();
        while (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(limit) < 0) {
            AdminReply reply = client().ask(new AdminRequest.Status(), POLL).join();
            List<String> problems;
            if (reply instanceof AdminReply.Unavailable silence) {
                problems = List.of(silences.add(silence.reason()) ? silence.describe() : said);
            } else {
                silences.clear();
                AdminReply.Reports reports = reply.expect(AdminReply.Reports.class);
                if (isDone.test(reports)) {
                    return reports;
                }
                problems = new Health(reports).problems();
            }
            String progress = problems.isEmpty()
                    ? said
                    : problems.getFirst() + (problems.size() > 1 ? " (and " + (problems.size() - 1) + " more)" : "");
            if (!progress.equals(said)) {
                System.err.println("Waiting: " + Labels.printable(progress));
                said = progress;
            }
            Thread.sleep(POLL);
        }
        return status();
    }
}
