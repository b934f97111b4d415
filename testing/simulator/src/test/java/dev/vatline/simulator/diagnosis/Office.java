package dev.vatline.simulator.diagnosis;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.diagnosis.Explanation;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Wait;
import dev.vatline.node.diagnosis.Why;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.SimulatedNetwork;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Ann, Bob and Carol on kernels 0, 1 and 2, a client on kernel 0, and an operator. */
final class Office {
    final World world;
    final Client client;
    final Desk ann;
    final Desk bob;
    final Desk carol;

    private final AdminClient operator;

    Office() {
        this(Caps.DEFAULT);
    }

    Office(Caps caps) {
        world = World.plan()
                .nodesPerRegion(1)
                .replicas(1)
                // A link that a test breaks must stay broken.
                .tuning(Tuning.DEFAULT.withoutDiversions())
                .settings(Settings.DEFAULT.with(caps))
                .start();
        client = world.clientProcess("teller", "east", options -> options.named("teller"))
                .client();
        operator = world.operator("west");
        ann = hire("ann", 0);
        bob = hire("bob", 1);
        carol = hire("carol", 2);
        world.settle();
    }

    static long name(Remote promise) {
        return Words.name(promise.toString(), Names.Kind.PROMISE);
    }

    static String text(Explanation why) {
        return why.waits().stream().map(Wait::text).collect(Collectors.joining("\n"));
    }

    /** Without the steps that only give a promise another name. */
    static List<Wait.Kind> kinds(Explanation why) {
        return why.waits().stream()
                .map(Wait::kind)
                .filter(kind -> kind != Wait.Kind.FORWARDED)
                .toList();
    }

    static Wait first(Explanation why, Wait.Kind kind) {
        return why.waits().stream()
                .filter(wait -> wait.kind() == kind)
                .findFirst()
                .orElseThrow();
    }

    Probe probe() {
        return new Probe(operator, world::await, (_, _) -> {});
    }

    AdminReply ask(AdminRequest request) {
        return world.await(operator.ask(request));
    }

    /** Lets five seconds pass first. */
    Explanation why(Remote promise) {
        pause();
        return Why.explain(probe(), name(promise));
    }

    void pause() {
        world.run(Duration.ofSeconds(5));
    }

    SimulatedNetwork.Cut part(int kernel, int other) {
        return world.network()
                .partition(
                        List.of(world.leaderOf(kernel).host()),
                        List.of(world.leaderOf(other).host()));
    }

    /** A client's object that takes calls, and answers each {@code ping} only when {@code answer} completes. */
    Desk slowDesk(Client owner, CompletableFuture<Long> answer) {
        return owner.export(Desk.class, slowObject(owner, answer));
    }

    static Desk slowObject(Client owner, CompletableFuture<Long> answer) {
        return (Desk) Proxy.newProxyInstance(
                Desk.class.getClassLoader(), new Class<?>[] {Desk.class}, (_, _, _) -> owner.promise(answer));
    }

    private Desk hire(String name, int kernel) {
        return client.await(
                client.create(name, Desk.class, Blueprint.of(Clerk.class).onKernel(kernel)));
    }
}
