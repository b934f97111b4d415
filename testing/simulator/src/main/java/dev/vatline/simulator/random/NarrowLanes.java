package dev.vatline.simulator.random;

import dev.vatline.api.Promise;
import dev.vatline.client.ClientOptions;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;

/** {@link LaneTraffic} in any run. Its ledger cannot judge a loss, after which each call of its vats must only have an outcome. */
final class NarrowLanes implements Traffic {
    private static final List<String> VATS = List.of("holder-0", "holder-1");
    private static final Duration LONGEST_TRAFFIC = Duration.ofSeconds(20);

    private final Scene scene;
    private final LaneTraffic traffic;
    private final List<SimulatedClient> clients;

    NarrowLanes(Scene scene) {
        this.scene = scene;
        World world = scene.world();
        int others = world.clients().size();
        boolean losesRegions = scene.setting().chores().contains(Chore.ABANDON);
        UnaryOperator<ClientOptions> options =
                given -> scene.options().apply(losesRegions ? given.inRegion("east") : given);
        traffic = new LaneTraffic(world, scene.setting(), options);
        clients = world.clients().stream().skip(others).toList();
    }

    @Override
    public void start() {
        traffic.start();
    }

    @Override
    public void finish() {
        if (!Excuses.of(scene.setting()).areAny()) {
            traffic.finish();
            return;
        }
        scene.world().await(scene.raised().get());
        scene.world().run(LONGEST_TRAFFIC);
        clients.forEach(process -> scene.close(process.client()));
        try (Inspector inspector = scene.inspector("lane")) {
            finishIn(inspector);
        }
    }

    @Override
    public void finishIn(Inspector inspector) {
        if (inspector.has(LaneHolder.SERVICE)) {
            inspector.newClient().serve(LaneHolder.SERVICE, LaneHolder.Narrow.class, (_, _) -> Promise.done());
            inspector.drain(LaneHolder.SERVICE);
        }
        for (String name : VATS) {
            inspector
                    .find(name, LaneHolder.class)
                    .ifPresent(vat -> inspector.demand(
                            () -> inspector.world.await(
                                    inspector.client.future(vat.refusals()).handle((all, _) -> all != null)),
                            "a vat's call in a narrow lane has no answer"));
        }
        inspector.end(VATS);
        inspector.end(List.of(LaneHolder.SERVICE));
    }
}
