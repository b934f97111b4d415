package dev.vatline.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Refusal;
import dev.vatline.client.Client;
import dev.vatline.kernel.Backlog;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.store.Space;
import dev.vatline.log.LogTuning;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A world with five actors, A to E, and a director: a client in a region of its own, which sends them scripts. Disks
 * and processors cost nothing, so every time is a sum of network delays.
 */
final class Stage {
    private static final List<String> NAMES = List.of("A", "B", "C", "D", "E");
    private static final String DIRECTOR = "director";
    private static final Duration HOP = Duration.ofMillis(40);
    private static final Duration CLIENT_TO_NODE = Duration.ofMillis(1);

    /** Simulated disks are in the heap, and one scenario weighs the heap. */
    private static final LogTuning SHORT_LOGS = new LogTuning(128 << 10, 128 << 10, 64 << 10, 64 << 10, 64 << 10);

    /** Vats cannot be handed objects of the test, so they find their scripts and the diary here. */
    private static final ThreadLocal<Stage> CURRENT = new ThreadLocal<>();

    private final Layout layout;
    private final World world;
    private final Diary diary;
    private final Client director;
    private final Map<String, Actor> actors = new LinkedHashMap<>();
    private final Map<String, Client> clients = new LinkedHashMap<>();
    private final List<Turn.Question> scripts = new ArrayList<>();
    private final IdentityHashMap<Turn.Script, Integer> numbers = new IdentityHashMap<>();
    private final List<Throwable> mistakes = new ArrayList<>();
    private final Census bare;
    private boolean isTogether;

    Stage(Layout layout, Caps caps) {
        CURRENT.set(this);
        this.layout = layout;
        // The first has the map. Only a kernel that restarts needs it, so all others must do without when A is cut off.
        List<String> regions = new ArrayList<>(NAMES);
        regions.add(layout == Layout.RESTARTING ? 0 : NAMES.size(), DIRECTOR);
        world = World.plan()
                .regions(regions.toArray(String[]::new))
                .nodesPerRegion(1)
                .replicas(1)
                .delays(CLIENT_TO_NODE, HOP)
                .instantDisks()
                // A route that a scenario holds must stay held.
                .tuning(Tuning.DEFAULT.withoutDiversions())
                .settings(Settings.DEFAULT.with(caps))
                .logTuning(SHORT_LOGS)
                .start();
        diary = new Diary(world);
        bare = world.census();
        director = world.client(DIRECTOR);
        for (String name : NAMES) {
            int kernel = regions.indexOf(layout == Layout.ONE_KERNEL ? "A" : name);
            boolean isClient = layout.isClient(name);
            actors.put(name, new Actor(this, name, kernel, isClient, isClient ? outside(name) : inside(name, kernel)));
        }
        introduce();
    }

    static Stage current() {
        return CURRENT.get();
    }

    World world() {
        return world;
    }

    Diary diary() {
        return diary;
    }

    Actor actor(String name) {
        return actors.get(name);
    }

    SimulatedNode nodeOf(Actor actor) {
        return world.nodes().get(actor.kernel());
    }

    /** Has actions start at the same moment, and not one after the other. */
    void together(Runnable actions) {
        isTogether = true;
        actions.run();
        isTogether = false;
        cued();
    }

    void waitMillis(int millis) {
        world.run(Duration.ofMillis(millis));
    }

    /** Holds what one actor's kernel sends to another's. */
    Cut freeze(Actor from, Actor to) {
        return world.network().freeze(host(from), host(to));
    }

    Cut partition(Actor one, Actor another) {
        return world.network().partition(List.of(host(one)), List.of(host(another)));
    }

    void mend(Cut cut) {
        cut.mend();
        cued();
    }

    /** Stops the actor's node, unless the others live there too. */
    void stop(Actor actor) {
        if (actors.values().stream()
                        .filter(other -> other.kernel() == actor.kernel())
                        .count()
                == 1) {
            nodeOf(actor).crash();
        }
    }

    void end(Actor actor) {
        actors.remove(actor.name());
        if (actor.isClient()) {
            close(clients.remove(actor.name()));
        } else {
            director.await(director.end(actor.name()));
        }
        cued();
    }

    /** The sum of the one-way delays from each actor to the next. */
    Duration path(Actor... stops) {
        Duration total = Duration.ZERO;
        for (int i = 1; i < stops.length; i++) {
            Duration between = stops[i - 1].kernel() == stops[i].kernel() ? Duration.ZERO : HOP;
            total = total.plus(toKernel(stops[i - 1])).plus(between).plus(toKernel(stops[i]));
        }
        return total;
    }

    /** What the actor's fullest connection has not heard to be delivered. */
    long backlogBytes(Actor actor) {
        return world.kernel(actor.kernel()).backlogs(100).stream()
                .filter(backlog -> actor.isClient()
                        ? backlog.kernel() == Backlog.ALL_KERNELS
                        : backlog.source().equals(actor.name()))
                .mapToLong(Backlog::undeliveredBytes)
                .max()
                .orElse(0);
    }

    Client clientOf(Actor actor) {
        return clients.get(actor.name());
    }

    /** How many rows all kernels have. */
    long rowCount() {
        return world.kernelIds().stream()
                .mapToLong(id -> world.allRows(id).size())
                .sum();
    }

    long rowCount(Space space) {
        return world.kernelIds().stream()
                .flatMap(id -> world.allRows(id).stream())
                .filter(row -> row.key()[0] == space.code())
                .count();
    }

    /** Heals the world and has everyone let go. No promise may be left, and once the actors have gone, nothing at all. */
    void strike() {
        world.heal();
        world.settle();
        assertThat(mistakes).as("errors in scripts").isEmpty();
        together(() -> actors.values().forEach(actor -> actor.does(Turn::forgetEverything)));
        world.assertTablesEmpty();
        clients.values().forEach(Stage::close);
        actors.values().stream().filter(actor -> !actor.isClient()).forEach(actor -> director.end(actor.name()));
        director.close();
        world.assertTablesEmpty();
        assertThat(world.census())
                .usingRecursiveComparison()
                .ignoringFields("failures")
                .isEqualTo(bare);
        assertThat(world.kernelIds())
                .flatMap(id -> world.kernel(id).backlogs(1))
                .isEmpty();
        CURRENT.remove();
    }

    /** Lets the effects of an action spread as far as they can. */
    void cued() {
        if (!isTogether) {
            world.run(Duration.ofSeconds(1));
            if (layout == Layout.RESTARTING) {
                List<SimulatedNode> up =
                        world.nodes().stream().filter(SimulatedNode::isUp).toList();
                up.forEach(SimulatedNode::losePower);
                up.forEach(SimulatedNode::restart);
                world.run(Duration.ofSeconds(3));
                if (up.size() < world.nodes().size()) {
                    // The director's kernel is beside the map, so it would wait for the stopped node. No actor's does.
                    assertThat(up)
                            .flatMap(SimulatedNode::replicas)
                            .filteredOn(replica -> !replica.problem().isEmpty())
                            .singleElement()
                            .matches(replica ->
                                    replica.group() == 0 && replica.problem().contains("its folders may be old"));
                    world.await(world.operator(DIRECTOR).ask(new AdminRequest.OverrideGate(0)));
                }
            }
        }
    }

    int number(Turn.Script script) {
        return numbers.computeIfAbsent(
                script,
                _ -> numberQuestion(turn -> {
                    script.run(turn);
                    return null;
                }));
    }

    int numberQuestion(Turn.Question question) {
        scripts.add(turn -> {
            try {
                return question.answer(turn);
            } catch (RuntimeException e) {
                if (!(e instanceof Refusal)) {
                    mistakes.add(e);
                }
                throw e;
            }
        });
        return scripts.size() - 1;
    }

    Turn.Question script(int number) {
        return scripts.get(number);
    }

    /** A client that was cut has lost its last sends, and says so. */
    private static void close(Client client) {
        if (client.ended().isDone() && client.ended().join().type().equals("ConnectionCut")) {
            assertThatThrownBy(client::close).hasMessageContaining("NotSaved");
        } else {
            client.close();
        }
    }

    private Thing inside(String name, int kernel) {
        return director.await(director.create(
                name, Thing.class, Blueprint.of(VatPuppet.class, name).onKernel(kernel)));
    }

    /** A client's object reaches the director through a vat that is made for the purpose. */
    private Thing outside(String name) {
        Client client = world.client(name);
        clients.put(name, client);
        Thing booth = client.create("booth", Thing.class, Blueprint.of(VatPuppet.class, "booth"));
        Thing puppet = client.export(Thing.class, new ClientPuppet(client, name));
        client.await(booth.ask(numberQuestion(turn -> turn.keep(name, turn.argument(0))), List.of(puppet)));
        Thing root = director.await(
                director.lookup("booth", Thing.class).ask(numberQuestion(turn -> turn.get(name)), List.of()));
        director.await(director.end("booth"));
        return root;
    }

    private void introduce() {
        List<Thing> everyone = actors.values().stream().map(Actor::root).toList();
        int meet = number(turn -> NAMES.forEach(name -> turn.keep(name, turn.argument(NAMES.indexOf(name)))));
        everyone.forEach(root -> root.tell(meet, everyone));
        world.settle();
    }

    private Host host(Actor actor) {
        return nodeOf(actor).host();
    }

    private static Duration toKernel(Actor actor) {
        return actor.isClient() ? CLIENT_TO_NODE : Duration.ZERO;
    }
}
