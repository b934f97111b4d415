package dev.vatline.simulator.random;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Topology;
import dev.vatline.simulator.Posts;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.Move;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Sends a few keys again and again, as the web ports of nodes that crash would for keyed POSTs. Each key must run at most once,
 * and every answer must be that of its one run. HTTP itself is not simulated.
 */
final class KeyedPosts implements Traffic {
    interface Till extends Remote {
        /** Returns the request's text and how many have run. */
        Promise<String> pay(String request);

        Promise<List<String>> receipts();
    }

    static final class Cashier extends Durable<Void> implements Till {
        private final List<String> receipts = new ArrayList<>();

        @Override
        public Promise<String> pay(String request) {
            receipts.add(request + "#" + receipts.size());
            return Promise.of(receipts.getLast());
        }

        @Override
        public Promise<List<String>> receipts() {
            return Promise.of(receipts);
        }
    }

    /** Two amounts under one key are two requests. */
    private record Request(int key, int amount) {
        String text() {
            return key + ":" + amount;
        }
    }

    private record Answer(Request request, String text) {}

    private record Sent(Client port, CompletableFuture<?> answers) {}

    private static final String VAT = "till";
    private static final String HOLDER = "poster";
    private static final String REUSED = "KeyReused";
    private static final int KEYS = 12;
    private static final int MOST_ACTS = 60;

    private final Scene scene;
    private final Excuses excuses;
    private final World world;
    private final SplittableRandom dice;
    private final List<Integer> kernels;
    private final Topology topology;

    /** In half of the runs that start at cluster version 6, it keeps the ports' keys in one region. */
    private final Grant grant;

    private final List<SimulatedClient> ports;
    private final List<Answer> answers = new ArrayList<>();
    private final List<Sent> sent = new ArrayList<>();
    private final ReusedName name;
    private boolean isFinishing;

    KeyedPosts(Scene scene) {
        this.scene = scene;
        world = scene.world();
        Setting setting = scene.setting();
        UnaryOperator<ClientOptions> options = scene.options();
        excuses = Excuses.of(setting);
        dice = new SplittableRandom(setting.seed() * 89);
        kernels = world.kernelIds();
        topology = Topology.fixed(Collections.nCopies(world.map().directoryKernels(), ""));
        grant = Grant.everything(HOLDER)
                .withKeysIn(
                        isRaised(world) && dice.nextBoolean()
                                ? Optional.of(world.map()
                                        .shardsIn(setting.regionNames().getLast()))
                                : Optional.empty());
        UnaryOperator<ClientOptions> ofPort = options;
        if (grant.keyShards().isPresent()) {
            var issue = new MetadataChange.Issue(new Token(HOLDER, Tokens.digest(HOLDER), grant));
            world.await(world.operator("east").ask(new AdminRequest.Amend(issue)))
                    .expect(AdminReply.Done.class);
            ofPort = usual -> options.apply(usual).withToken(HOLDER);
        }
        ports = List.of(
                world.clientProcess("port-0", "east", ofPort),
                world.clientProcess("port-1", setting.regionNames().getLast(), ofPort));
        Client first = ports.getFirst().client();
        first.await(first.create(VAT, Till.class, Blueprint.of(Cashier.class)));
        name = new ReusedName(world, dice.split(), scene.nearClient("owner").client(), excuses);
    }

    @Override
    public void start() {
        actSoon(0);
    }

    /** Every caller retries, so each key has run by the end, unless a loss or a cut has spent it. */
    @Override
    public void finish() {
        isFinishing = true;
        Client last = ports.getFirst().client();
        demandAnswers(
                world,
                sent.stream()
                        .filter(some -> some.port == last)
                        .map(Sent::answers)
                        .toArray(CompletableFuture[]::new));
        Client client = ports.getFirst().restart();
        for (int key = 0; key < KEYS; key++) {
            demandAnswers(
                    world,
                    post(new Posts(client, client.kernel()), List.of(new Request(key, 0)), isRaised(world), answers));
        }
        try (Inspector inspector = scene.inspector("post")) {
            check(inspector, answers);
            name.finish(inspector.client);
            inspector.end(List.of(VAT));
        }
        scene.close(name.owner);
        ports.forEach(port -> scene.close(port.client()));
    }

    /** A restored cluster has no token but the first, whose keys are not those of another holder. */
    @Override
    public void finishIn(Inspector restored) {
        if (grant.keyShards().isEmpty()) {
            List<Answer> retries = new ArrayList<>();
            Posts port = new Posts(restored.client, restored.client.kernel());
            for (int key = 0; key < KEYS; key++) {
                demandAnswers(
                        restored.world, post(port, List.of(new Request(key, 0)), isRaised(restored.world), retries));
            }
            check(restored, retries);
        }
        ReusedName.end(restored.world, restored.client);
        restored.end(List.of(VAT));
    }

    private static void demandAnswers(World world, CompletableFuture<?>... answers) {
        if (!world.runUntil(CompletableFuture.allOf(answers)::isDone, Inspector.PATIENCE)) {
            throw world.failure("a keyed POST has no answer");
        }
    }

    private void check(Inspector inspector, List<Answer> got) {
        // A POST that lost the race for its key is answered before the winner has run.
        inspector.world.settle();
        inspector
                .find(VAT, Till.class)
                .map(till -> inspector.await(till.receipts()))
                .ifPresent(receipts -> {
                    for (Answer answer : got) {
                        List<String> runs = receipts.stream()
                                .filter(receipt -> receipt.startsWith(answer.request.key + ":"))
                                .toList();
                        if (!isRight(answer, runs)) {
                            throw inspector.world.failure(
                                    "a keyed POST got " + answer + ", and its key ran as " + runs);
                        }
                    }
                });
    }

    private boolean isRight(Answer answer, List<String> runs) {
        if (runs.size() != 1) {
            return runs.isEmpty() && excuses.areAny() && (excuses.cover(answer.text) || answer.text.equals(REUSED));
        }
        boolean isOwn = runs.getFirst().startsWith(answer.request.text() + "#");
        return answer.text.equals(isOwn ? runs.getFirst() : REUSED) || excuses.cover(answer.text);
    }

    /** The keys in use advance, so that first attempts meet faults all through the run. */
    private void actSoon(int done) {
        scene.soon(dice, 200, () -> {
            if (!isFinishing && done < MOST_ACTS) {
                act(Math.max(0, done * KEYS / MOST_ACTS - dice.nextInt(3)));
                actSoon(done + 1);
            }
        });
    }

    private void act(int key) {
        SimulatedClient port = ports.get(dice.nextInt(ports.size()));
        Client client = dice.nextInt(8) == 0 || port.client().ended().isDone() ? port.restart() : port.client();
        int kernel = kernels.get(dice.nextInt(kernels.size()));
        if (dice.nextInt(15) == 0) {
            var _ = client.future(client.frontDesk().move(Move.to(VAT, kernel, Move.Authority.FORCED)));
        }
        // A web port asks the host that its own map takes for the key's, which may be out of date.
        List<Request> batch = new ArrayList<>(List.of(new Request(key, dice.nextInt(6) == 0 ? 1 : 0)));
        for (int other = Math.max(0, key - 4); other <= key; other++) {
            if (shardOf(other) == shardOf(key) && dice.nextInt(3) == 0) {
                batch.add(new Request(other, dice.nextInt(6) == 0 ? 1 : 0));
            }
        }
        sent.add(new Sent(
                client,
                post(new Posts(client, dice.nextBoolean() ? shardOf(key) : kernel), batch, isRaised(world), answers)));
        name.act(new Posts(client, kernels.get(dice.nextInt(kernels.size()) / 3 * 3)), isRaised(world));
    }

    /** A port whose node has not heard of the raise asks as release 0.5.0 does. */
    private CompletableFuture<?> post(Posts port, List<Request> requests, boolean mayBatch, List<Answer> got) {
        List<FrontDesk.Post> posts = requests.stream()
                .map(request -> port.of(textOf(request.key), VAT, "pay", request.text()))
                .toList();
        List<CompletableFuture<Object>> results = mayBatch && dice.nextInt(4) > 0
                ? port.send(posts)
                : posts.stream().map(port::sendForPromises).toList();
        return CompletableFuture.allOf(IntStream.range(0, requests.size())
                .mapToObj(index -> results.get(index).thenAccept(result -> {
                    if (!port.client().ended().isDone()) {
                        got.add(new Answer(requests.get(index), result.toString()));
                    }
                }))
                .toArray(CompletableFuture[]::new));
    }

    private static boolean isRaised(World world) {
        return world.nodes().stream()
                .anyMatch(node -> node.isUp() && node.metadata().clusterVersion() >= Versions.V6);
    }

    private int shardOf(int key) {
        return grant.shardOfKey(textOf(key), topology);
    }

    private static String textOf(int key) {
        return "key-" + key;
    }
}
