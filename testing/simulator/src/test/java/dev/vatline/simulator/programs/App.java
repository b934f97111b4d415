package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.Move;
import dev.vatline.values.directory.ProgramInfo;
import dev.vatline.values.directory.TrialRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A cluster that runs the program {@code app}, whose versions are given as source, with an operator's commands. */
final class App {
    static final Blueprint VAT = Blueprint.of("app.Vat").fromProgram("app");

    final World world;
    final Client client;
    private final Path builds;

    App(Plan plan, Path builds, String source) {
        this.builds = builds;
        world = plan.start();
        client = world.client("east");
        release(source, Intent.DEPLOY);
    }

    <T extends Remote> T create(String name, Class<T> type, int kernel) {
        return client.await(client.create(name, type, VAT.onKernel(kernel)));
    }

    void upgrade(String source) {
        release(source, Intent.UPGRADE);
    }

    void release(String source, Intent intent) {
        client.await(client.frontDesk().deploy("app", jar(source), intent, Optional.empty()));
    }

    void startTrial(String source, Intent intent, String vats) {
        var request = new TrialRequest(List.of(vats), intent, DeployOptions.NONE, false);
        client.await(client.frontDesk().upgradeOnly("app", jar(source), request));
    }

    ProgramInfo rollBack() {
        return client.await(client.frontDesk().rollBack("app", Optional.empty()));
    }

    ProgramInfo rollBackTo(int version) {
        return client.await(client.frontDesk().rollBack("app", Optional.of(version)));
    }

    void rollBackParking() {
        client.await(client.frontDesk().rollBackParking("app", Optional.empty()));
    }

    void move(String vat, int kernel) {
        client.await(client.frontDesk().move(Move.to(vat, kernel, Move.Authority.FORCED)));
    }

    void pause(String vats) {
        amend(new MetadataChange.Pause(vats, true));
    }

    void resume(String vats) {
        amend(new MetadataChange.Pause(vats, false));
    }

    void amend(MetadataChange change) {
        world.await(world.operator("east").ask(amendment(change))).expect(AdminReply.Done.class);
        assertThat(world.await(world.operator("east").awaitMap(Duration.ofSeconds(10))))
                .isEmpty();
    }

    static AdminRequest amendment(MetadataChange change) {
        return new AdminRequest.Amend(change);
    }

    private byte[] jar(String source) {
        return SourceJars.compile("package app; import dev.vatline.api.*; import java.util.*;\n" + source, builds);
    }
}
