package dev.vatline.simulator.random;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Topology;
import dev.vatline.simulator.Posts;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * While an {@link Obstacle} lasts, one client does things that need what it holds up, and another does things that do not. Each of
 * those must succeed at once, though the two share hosts, links and a topic. The first one's must have outcomes afterwards.
 */
final class BystanderRun {
    private enum Deed {
        CALL,
        CREATE_AND_END,
        POST,
        ONCE,
        SERVICE,
        EMIT,
        RECORD,
        MOVE,
        LIST
    }

    private static final int VATS = 4;
    private static final int DEEDS = 30;

    /** Long enough for the elections after a cut, and shorter than the wait for a dead node. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private final World world;
    private final SplittableRandom dice;
    private final Obstacle obstacle;
    private final List<Integer> stopped;
    private final List<Integer> serving;
    private final Topology topology;
    private final Client free;
    private final Client entangled;
    private final String topic;
    private final String service;
    private final List<String> bystanders = new ArrayList<>();
    private final List<String> victims = new ArrayList<>();
    private final List<String> news = new ArrayList<>();
    private final List<CompletableFuture<?>> heldUp = new ArrayList<>();

    /** Each kernel's host learns of names by itself, so all POSTs have keys of this one. */
    private final int keyHost;

    private int names;

    private BystanderRun(long seed) {
        dice = new SplittableRandom(seed * 157);
        obstacle = anyOf(List.of(Obstacle.values()));
        world = obstacle.plan(dice).seed(seed).start();
        stopped = obstacle.kernels(world);
        serving = world.kernelIds().stream()
                .filter(kernel -> !stopped.contains(kernel))
                .toList();
        topology = Topology.fixed(Collections.nCopies(world.map().directoryKernels(), ""));
        free = world.clientProcess("free", "east", options -> options.onKernel(0))
                .client();
        entangled = world.clientProcess("entangled", "east", options -> options.onKernel(0))
                .client();
        keyHost = anyOf(serving);
        topic = freeName("topic-");
        service = freeName("service-");
    }

    /** It has a world of its own, and throws at the first broken promise. */
    static void play(long seed) {
        new BystanderRun(seed).play();
    }

    private void play() {
        setUp();
        obstacle.raise(world);
        for (int deed = 0; deed < DEEDS; deed++) {
            heldUp.add(entangle(anyOf(List.of(Deed.values()))));
            world.run(Duration.ofMillis(dice.nextInt(100)));
            goOn(anyOf(List.of(Deed.values())));
        }
        obstacle.remove(world);
        if (!world.runUntil(() -> heldUp.stream().allMatch(CompletableFuture::isDone), Inspector.PATIENCE)) {
            throw world.failure("a request that " + obstacle + " held up has no outcome");
        }
    }

    private void setUp() {
        for (int vat = 0; vat < VATS; vat++) {
            bystanders.add(freeName("free-"));
            free.await(create(free, bystanders.getLast(), anyOf(serving)));
            victims.add(heldName());
            free.await(create(free, victims.getLast(), heldKernel()));
        }
        String reader = freeName("reader-");
        for (String name : List.of(service, reader)) {
            free.await(free.frontDesk().createService(name, ServicePolicy.DEFAULT, Optional.of("east")));
        }
        free.serve(service, Bystander.Outside.class, Promise::done);
        world.subscribe(topic, reader);
        var _ = free.subscribe(reader, String.class, events -> events.forEach(event -> news.add(event.item())));
        // The first bystander has just left a kernel that will be stopped, where POSTs have found it.
        String escaped = bystanders.getFirst();
        free.await(move(free, escaped, heldKernel()));
        var _ = world.await(post(free, escaped));
        world.settle();
        free.await(move(free, escaped, anyOf(serving)));
        world.settle();
    }

    /** The vats that it calls may be bystanders, and any kernel's host may be left waiting. */
    private CompletableFuture<?> entangle(Deed deed) {
        String victim = anyOf(victims);
        world.trace().note("the entangled client does " + deed + " with " + victim);
        Bystander bystander = entangled.lookup(anyOf(bystanders), Bystander.class);
        return switch (deed) {
            case CALL -> entangled.future(bystander.ask(victim));
            case CREATE_AND_END -> entangled.future(create(entangled, heldName(), heldKernel()));
            case POST -> post(entangled, victim);
            case ONCE ->
                entangled.future(entangled.once(
                        freeKey(),
                        () -> entangled.lookup(victim, Bystander.class).name()));
            case SERVICE ->
                entangled.future(entangled.lookup(victim, Bystander.class).callService(service));
            case EMIT -> entangled.future(bystander.announce(heldName(), "unread"));
            case RECORD -> entangled.future(bystander.record(heldName()));
            case MOVE -> entangled.future(move(entangled, victim, anyOf(serving)));
            case LIST -> entangled.future(entangled.list("", "", 100));
        };
    }

    private void goOn(Deed deed) {
        // A session that knew the escaped vat may not have heard of its move: see
        // journal/bugs/a-holder-needs-the-old-kernel.md.
        String name = anyOf(deed == Deed.POST ? bystanders : bystanders.subList(1, VATS));
        world.trace().note("the free client does " + deed + " with " + name);
        Bystander vat = free.lookup(name, Bystander.class);
        switch (deed) {
            case CALL -> demand("a call", vat.ask(anyOf(bystanders.subList(1, VATS))));
            case CREATE_AND_END -> {
                String brief = freeName("brief-");
                demand("a creation", Promise.of(create(free, brief, anyOf(serving))));
                demand("an end", free.end(brief));
            }
            case POST -> {
                Object answer = demand("a POST", post(free, name));
                require(answer.equals(name), "a POST gave " + answer);
            }
            case ONCE -> demand("a keyed call", free.once(freeKey(), vat::name));
            case SERVICE -> demand("a call to a service", vat.callService(service));
            case EMIT -> {
                String item = "news-" + names++;
                demand("an emit", vat.announce(topic, item));
                require(world.runUntil(() -> news.contains(item), PATIENCE), "an entry was never read");
            }
            case RECORD -> {
                // One story that is out of reach stops the others, as StoryOutOfReachTest shows.
                if (stopped.isEmpty()) {
                    awaitStory(vat, freeName("story-"));
                }
            }
            case MOVE -> demand("a move", move(free, name, anyOf(serving)));
            case LIST -> {
                // A list asks every shard.
                if (stopped.isEmpty()) {
                    demand("a list", free.list("", "", 100));
                }
            }
        }
    }

    private void awaitStory(Bystander vat, String story) {
        demand("a recorded call", vat.record(story));
        long endNanos = world.nowNanos() + PATIENCE.toNanos();
        while (demand("a story", free.future(free.frontDesk().history(story, Optional.empty())))
                .turns()
                .isEmpty()) {
            require(world.nowNanos() < endNanos, "a turn was never filed");
            world.run(Duration.ofMillis(200));
        }
    }

    private void demand(String what, Promise<?> answer) {
        var _ = demand(what, free.future(answer));
    }

    private <T> T demand(String what, CompletableFuture<T> answer) {
        require(world.runUntil(answer::isDone, PATIENCE), what + " waited");
        return answer.join();
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw world.failure("beside " + obstacle + ", a bystander did not go on: " + otherwise);
        }
    }

    private static Bystander create(Client client, String name, int kernel) {
        return client.create(
                name, Bystander.class, Blueprint.of(Bystander.Vat.class).onKernel(kernel));
    }

    private static Promise<?> move(Client client, String name, int kernel) {
        return client.frontDesk().move(Move.to(name, kernel, Move.Authority.FORCED));
    }

    private CompletableFuture<Object> post(Client client, String vat) {
        Posts port = new Posts(client, keyHost);
        return port.send(port.of(freeKey(), vat, "name"));
    }

    private int heldKernel() {
        return anyOf(stopped.isEmpty() ? serving : stopped);
    }

    private String freeKey() {
        return name("key-", key -> Grant.everything("admin").shardOfKey(key, topology), shard -> shard == keyHost);
    }

    private String freeName(String prefix) {
        return name(prefix, topology::kernelOfName, serving::contains);
    }

    private String heldName() {
        int kernel = heldKernel();
        return name(Obstacle.PAUSED, topology::kernelOfName, shard -> shard == kernel);
    }

    /** A new name whose shard is a wanted one. */
    private String name(String prefix, ToIntFunction<String> shardOf, IntPredicate isWanted) {
        return IntStream.generate(() -> names++)
                .mapToObj(number -> prefix + number)
                .filter(name -> isWanted.test(shardOf.applyAsInt(name)))
                .findFirst()
                .orElseThrow();
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(dice.nextInt(choices.size()));
    }
}
