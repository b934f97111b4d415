package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.diagnosis.AuditLog;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.simulator.versioned.Teller;
import dev.vatline.simulator.versioned.TellerJars;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.TrialRequest;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class NotesOfAnAbandonTest {
    @Test
    void theAuditLogSaysThatATrialHasEndedThoughTheCommandDied() {
        Site site = Site.small();
        Client client = site.client;
        String program = site.nameInShard(2);
        client.await(client.frontDesk().deploy(program, TellerJars.of(1), Intent.DEPLOY, Optional.empty()));
        client.await(client.create(
                "teller", Teller.class, TellerJars.TELLER.fromProgram(program).onKernel(1)));
        var trial = new TrialRequest(List.of("teller"), Intent.UPGRADE, DeployOptions.NONE, false);
        client.await(client.frontDesk().upgradeOnly(program, TellerJars.of(2), trial));
        site.loseTheSouth();

        site.tools.runFirstRepairs();
        site.repair();

        Probe probe = new Probe(site.world.operator("east"), site.world::await, (_, _) -> {});
        assertThat(AuditLog.read(probe, Instant.EPOCH).entries())
                .filteredOn(line -> line.action().equals("abandon note"))
                .map(AuditLog.Line::detail)
                .containsExactly("an upgrade of only some vats of " + program + " has ended: repeat it");
    }
}
