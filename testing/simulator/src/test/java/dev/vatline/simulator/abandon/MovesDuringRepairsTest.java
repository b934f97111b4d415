package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.order.Survey;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.backup.Salvage;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MovesDuringRepairsTest {
    private static final int VATS = 12;

    private final Site site = Site.small();
    private final World world = site.world;
    private boolean isAsking = true;
    private int moves;

    /** After the first repairs each kernel has given up on the south, and the map has not. */
    @Test
    void noVatMovesUntilTheLastRepair() {
        String name = site.nameInShard(0);
        site.book(name, 0);
        site.loseTheSouth();
        List<String> failures = new ArrayList<>();
        Salvage.Tools meddling = new Salvage.Tools() {
            @Override
            public List<String> relist(List<Integer> heirs) {
                return site.tools.relist(heirs);
            }

            @Override
            public void holdLostKeys(boolean areKeysHeld, boolean areSessionsHeld) {
                site.tools.holdLostKeys(areKeysHeld, areSessionsHeld);
            }

            @Override
            public void pause(Duration time) {
                world.run(time);
            }

            @Override
            public void repaired(Survey.Findings findings) {
                failures.add(site.failureOf(site.startMove(name, 1)));
            }

            @Override
            public AdminReply await(CompletableFuture<AdminReply> reply) {
                return world.await(reply);
            }
        };

        new Salvage(world.operator("east"), meddling, 1).run(false);

        assertThat(failures).hasSizeGreaterThan(1).containsOnly("MoveFailed");
        assertThat(site.failureOf(site.startMove(name, 1))).isEmpty();
    }

    @Test
    void aLaterRenewalEndsThoughVatsMoveAllTheTime() {
        site.abandonTheSouth();
        for (int vat = 0; vat < VATS; vat++) {
            site.book("v" + vat, 0);
            keepMoving("v" + vat, 1);
        }
        world.runUntil(() -> moves > VATS);

        assertThat(site.tools.start().run(true).surveys()).isEqualTo(1);

        int before = moves;
        world.run(Duration.ofSeconds(5));
        isAsking = false;
        assertThat(moves).as("they go on at once").isGreaterThan(before + VATS);
    }

    private void keepMoving(String name, int kernel) {
        var _ = site.client.future(site.startMove(name, kernel)).thenRun(() -> {
            moves++;
            if (isAsking) {
                keepMoving(name, 1 - kernel);
            }
        });
    }
}
