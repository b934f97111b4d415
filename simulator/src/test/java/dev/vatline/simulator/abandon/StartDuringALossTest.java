package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.node.charter.Amendment;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A named client asks some kernel where its session is. That kernel holds nothing of it, so its loss must not end the client. */
class StartDuringALossTest {
    private final World world = World.plan().nodesPerRegion(2).replicas(1).start();
    private final Site site = new Site(world);

    @Test
    void aNamedClientAsksAnotherKernelOnceTheFirstIsAbandoned() {
        site.amend(new Amendment.Retire(List.of(4), ""));
        world.runUntil(() -> world.map().isRetired(4));
        world.leaderOf(5).destroy();
        Client client = world.clientProcess(
                        "teller", "east", options -> options.named("teller").onKernel(4))
                .client();
        world.run(Duration.ofSeconds(2));
        site.amend(new Amendment.Abandon(List.of(5), ""));
        site.repair();

        Book book = client.create(
                "book", Book.class, Blueprint.of(Site.Ledger.class).onKernel(0));
        assertThat(client.await(book.write("first"))).containsExactly("first");
    }
}
