package dev.vatline.simulator;

import dev.vatline.base.Names;
import dev.vatline.client.Client;
import dev.vatline.kernel.order.Repair;
import dev.vatline.kernel.order.Survey;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.backup.Salvage;
import dev.vatline.node.metadata.MetadataChange;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Does what {@code vatline abandon} does, in a world. */
public final class SimulatedSalvage implements Salvage.Tools {
    private static final class Interrupted extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final World world;
    private final AdminClient admin;
    private final String region;
    private final SplittableRandom dice;
    private @Nullable Client client;
    private List<Repair.Unpin> keptEntries = List.of();
    private boolean stopsEarly;

    /** @param region where the operator is */
    public SimulatedSalvage(World world, String region) {
        this.world = world;
        this.region = region;
        admin = world.operator(region);
        dice = world.random();
    }

    /** Asks once for the map to abandon a region's kernels, chosen as the command does. That is refused until its nodes have been silent for a while. */
    public AdminReply abandon(String lost) {
        return abandon(health -> new MetadataChange.Abandon(health.kernelsLostWith(lost), lost));
    }

    public AdminReply abandon(Function<Health, MetadataChange.Abandon> choice) {
        AdminReply status = await(admin.ask(new AdminRequest.Status()));
        if (!(status instanceof AdminReply.Reports reports)) {
            return status;
        }
        return await(admin.ask(new AdminRequest.Amend(choice.apply(new Health(reports)))));
    }

    public Salvage start() {
        return new Salvage(admin, this, dice.nextLong());
    }

    /** Runs a command that dies once it has made its first survey's repairs. */
    public void runFirstRepairs() {
        stopsEarly = true;
        try {
            start().run(false);
        } catch (Interrupted _) {
            world.trace().note("the command that abandons has died");
        } finally {
            stopsEarly = false;
        }
    }

    /**
     * Comes at rest, and frees nothing. The tables may have only the entries that the last command said it kept. Another command
     * may have nothing to do but free those, and the rows of objects and positions that nothing names any more.
     */
    public void assertFinished(boolean hasRenewed) {
        world.assertTablesEmptyBut(keptEntries);
        List<Repair> missed = start().survey(hasRenewed).repairs().values().stream()
                .flatMap(List::stream)
                .filter(repair -> !onlyFrees(repair))
                .toList();
        if (!missed.isEmpty()) {
            throw world.failure("the last " + (hasRenewed ? "renewal" : "repair") + " left " + missed);
        }
    }

    private boolean onlyFrees(Repair repair) {
        return switch (repair) {
            case Repair.Unpin unpin -> keptEntries.contains(unpin);
            case Repair.Redirect(long holder, long _, int home) ->
                holder == Names.NONE && world.map().isAbandoned(home);
            default -> repair instanceof Repair.Forget;
        };
    }

    @Override
    public AdminReply await(CompletableFuture<AdminReply> reply) {
        return world.await(reply);
    }

    @Override
    public List<String> relist(List<Integer> heirs) {
        return client().await(client().frontDesk().relist(heirs));
    }

    @Override
    public void holdLostKeys(boolean areKeysHeld, boolean areSessionsHeld) {
        client().await(client().frontDesk().holdLostKeys(areKeysHeld));
        client().await(client().frontDesk().holdLostSessions(areSessionsHeld));
    }

    @Override
    public void pause(Duration time) {
        world.run(time);
    }

    @Override
    public void repaired(Survey.Findings findings) {
        // An array prints its identity, which would give one seed many fingerprints.
        world.trace().note("a survey has found " + findings.toString().replaceAll("\\[J@\\p{XDigit}+", "..."));
        keptEntries =
                findings.keptEntries().stream().map(Repair.Unpin.class::cast).toList();
        if (stopsEarly) {
            throw new Interrupted();
        }
    }

    private Client client() {
        if (client == null) {
            client = world.client(region);
        }
        return client;
    }
}
