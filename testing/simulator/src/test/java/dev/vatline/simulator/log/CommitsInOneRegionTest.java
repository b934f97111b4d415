package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitsInOneRegionTest {
    @Test
    void aLeaderCommitsInOneRegionOnlyWhileNoFollowerHasANewerMap() {
        Group group = new Group(1, 3, 3, LogTuning.TINY);
        group.regions = List.of("east", "east", "west");
        for (Machine machine : group.machines) {
            machine.start();
            machine.replica.wishes().setMayBeLostWithRegion(true);
        }
        group.awaitHealth();
        group.machine(2).kill();
        group.commit(3);
        Machine leader = group.leader();

        group.machine(1 - leader.id).replica.wishes().setMapVersion(1);
        long released = group.ledger.released();
        leader.write();
        group.run(5000);
        assertThat(group.ledger.released()).isEqualTo(released);

        leader.replica.wishes().setMapVersion(1);
        group.commit(3);
    }
}
