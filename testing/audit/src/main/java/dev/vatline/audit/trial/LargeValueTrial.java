package dev.vatline.audit.trial;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.audit.check.Answer;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Strongroom;
import dev.vatline.audit.vats.Vault;
import dev.vatline.audit.vats.Vault.Mark;
import dev.vatline.client.Client;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Values that travel in parts are sent, made and passed on, each with a small call right behind it. */
public record LargeValueTrial(int mostBytes) implements Trial {
    private static final int PART_BYTES = 128 * 1024;
    private static final Mark EMPTY = Mark.of(new byte[0]);

    @Override
    public Supplier<Evidence> run(Stage stage, Random random) {
        Waiting.sleep(1000);
        List<String> names = List.of(stage.newName(), stage.newName());
        names.forEach(name -> stage.create(name, Vault.class, Blueprint.of(Strongroom.class), stage.anyKernel(random)));
        byte[] sent = Vault.noise(random.nextLong(), random.nextInt(PART_BYTES, mostBytes));
        long seed = random.nextLong();
        int length = random.nextInt(PART_BYTES, mostBytes);
        try (Client client = Client.connect(stage.options(random))) {
            Vault first = client.lookup(names.getFirst(), Vault.class);
            Vault second = client.lookup(names.getLast(), Vault.class);
            Promise<Integer> kept = first.keep(sent);
            Promise<Integer> refused = first.make(~seed, length, true);
            List<Promise<Integer>> results =
                    List.of(kept, first.make(seed, length, false), first.keep(new byte[0]), first.pass(0, second));
            List<Integer> positions = results.stream()
                    .map(result -> client.await(result, Waiting.PATIENCE))
                    .toList();
            // Two at once would pass the hard cap.
            int last = client.await(first.pass(1, second), Waiting.PATIENCE);
            stage.expect(
                    Claim.LARGE_VALUES,
                    "the positions in " + names + ", and the turn that threw",
                    List.of(List.of(0, 1, 2, 1), 3, new Outcome("THREW", "Refusal")),
                    List.of(positions, last, Stage.outcome(client, refused)));
        }
        Mark made = Mark.of(Vault.noise(seed, length));
        List<Mark> ofFirst = List.of(Mark.of(sent), made, EMPTY);
        List<Mark> ofSecond = List.of(Mark.of(sent), EMPTY, made, EMPTY);
        return () -> new Answer(
                Claim.LARGE_VALUES,
                "what came to " + names + ", and what they give back",
                List.of(List.of(ofFirst, ofFirst), List.of(ofSecond, ofSecond)),
                names.stream().map(name -> read(stage, name)).toList());
    }

    /** A client of its own, since the results that one may leave unread are capped. */
    private static List<List<Mark>> read(Stage stage, String name) {
        try (Client client = Client.connect(stage.cluster.clientOptions("eu"))) {
            Vault vault = client.lookup(name, Vault.class);
            List<Mark> came = client.await(vault.read(), Waiting.PATIENCE);
            return List.of(
                    came,
                    IntStream.range(0, came.size())
                            .mapToObj(position -> Mark.of(client.await(vault.fetch(position), Waiting.PATIENCE)))
                            .toList());
        }
    }
}
