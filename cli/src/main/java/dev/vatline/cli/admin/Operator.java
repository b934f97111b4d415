package dev.vatline.cli.admin;

import dev.vatline.cli.ClusterOptions;
import dev.vatline.cluster.Inspector;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.charter.Amendment;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.charter.Labels;
import dev.vatline.platform.wire.ClusterMap;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** A command's way to its cluster. A refusal becomes an exception, whose message is what the user sees. */
final class Operator extends Inspector {
    private static final Duration POLL = Duration.ofMillis(500);

    /** While a node is dead, each new leader of the map takes nine seconds to learn who is alive. This allows for several. */
    private static final Duration CHECK_INS_PATIENCE = Duration.ofMinutes(1);

    private static final String NO_ANSWER = "the cluster did not answer: ";

    Operator(ClusterOptions cluster) throws IOException {
        super(cluster.operatorOptions());
    }

    <T extends AdminReply> T ask(AdminRequest request, Class<T> expected) {
        return expect(client().ask(request).join(), expected);
    }

    private static <T extends AdminReply> T expect(AdminReply reply, Class<T> expected) {
        return switch (reply) {
            case AdminReply.Refused(String reason) -> throw new IllegalStateException(Labels.printable(reason));
            case AdminReply.Unavailable(String reason) ->
                throw new IllegalStateException(NO_ANSWER + Labels.printable(reason));
            default -> expected.cast(reply);
        };
    }

    void change(Amendment amendment) {
        boolean needsCheckIns = amendment instanceof Amendment.Drain || amendment instanceof Amendment.Replace;
        AdminRequest request = new AdminRequest.Amend(amendment);
        expect(
                (needsCheckIns ? client().ask(request, CHECK_INS_PATIENCE) : client().ask(request)).join(),
                AdminReply.Done.class);
    }

    /** As the keepers have it. Unlike a status, this waits for no silent node. */
    Charter charter() {
        return ask(new AdminRequest.ReadCharter(), AdminReply.Chartered.class).charter();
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
        boolean wasSilent = false;
        while (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(limit) < 0) {
            AdminReply reply = client().ask(new AdminRequest.Status(), POLL).join();
            List<String> problems;
            if (reply instanceof AdminReply.Unavailable(String reason)) {
                problems = List.of(wasSilent ? said : NO_ANSWER + reason);
            } else {
                AdminReply.Reports reports = expect(reply, AdminReply.Reports.class);
                if (isDone.test(reports)) {
                    return reports;
                }
                problems = new Health(reports).problems();
            }
            wasSilent = reply instanceof AdminReply.Unavailable;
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

    static void requireKernels(List<Integer> kernels, ClusterMap map) {
        int count = map.kernels().size();
        if (kernels.stream().anyMatch(kernel -> kernel < 0 || kernel >= count)) {
            throw new IllegalArgumentException("the kernels are numbered from 0 to " + (count - 1));
        }
    }
}
