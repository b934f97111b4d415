package dev.vatline.simulator;

import dev.vatline.client.Client;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk;
import java.util.Optional;

/** One simulated node, in the region east, with one deployed program. */
public final class MeteredWorld {
    public static final String PROGRAM = "metered";

    private MeteredWorld() {}

    public static Client clientWith(Class<?> vat, boolean isTrusted) {
        Client client = World.plan()
                .regions("east")
                .nodesPerRegion(1)
                .replicas(1)
                .start()
                .client("east");
        client.await(client.frontDesk()
                .deployWith(
                        PROGRAM,
                        ProgramJars.packageOf(vat),
                        FrontDesk.Intent.DEPLOY,
                        Optional.empty(),
                        DeployOptions.NONE.trusted(isTrusted)));
        return client;
    }
}
