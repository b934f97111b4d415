package dev.vatline.audit.drive;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.ClientCutEvidence;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.check.InboxEvidence;
import dev.vatline.audit.check.KeyEvidence;
import dev.vatline.audit.check.SavedEvidence;
import dev.vatline.audit.vats.Actor;
import dev.vatline.audit.vats.Inbox;
import dev.vatline.audit.vats.Note;
import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Player;
import dev.vatline.audit.vats.Producer;
import dev.vatline.audit.vats.Target;
import dev.vatline.client.Client;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Trials in which a client of their own dies, is taken over or is cut. */
final class ClientTrials {
    private static final int CALLS = 30;

    private ClientTrials() {}

    /** The first process dies at any moment, or is still sending when the second takes over. */
    static Supplier<Evidence> keys(Stage stage, Random random) {
        String name = stage.newName();
        Target target = stage.createTarget(name, random);
        Client first = Client.connect(stage.options.named(name));
        sendKeyed(first, name, random.nextInt(CALLS));
        Stage.sleep(random.nextInt(20));
        boolean dies = random.nextBoolean();
        if (dies) {
            first.abort();
        }
        try (Client second = Client.connect(stage.options.named(name))) {
            if (!dies) {
                sendKeyed(first, name, CALLS);
            }
            List<Integer> positions = sendKeyed(second, name, CALLS).stream()
                    .map(result -> second.await(result, Stage.PATIENCE))
                    .toList();
            if (!dies) {
                Failure reason = Stage.join(first.ended());
                Outcome late =
                        Stage.outcome(first, first.lookup(name, Target.class).take(Note.numbered(0, 0)));
                stage.verdict.check(
                        Claim.TAKEOVER, late.certainty().equals("NOT_RUN"), () -> late + " after " + reason);
            }
            return () -> new KeyEvidence(positions, stage.await(target.read()));
        } finally {
            first.abort();
        }
    }

    /** The notes are still held behind a promise when their sender dies. */
    static Supplier<Evidence> saved(Stage stage, Random random) {
        String name = stage.newName();
        Target target = stage.createTarget(name, random);
        Client sender = Client.connect(stage.options.named(name));
        Target gate = closedGate(sender, name);
        IntStream.range(0, CALLS).forEach(id -> gate.tell(Note.numbered(id, 0)));
        Stage.join(sender.saved());
        sender.abort();
        Client.connect(stage.options.named(name)).close();
        target.open();
        stage.awaitNotes(target, CALLS);
        return () -> new SavedEvidence(CALLS, stage.await(target.read()));
    }

    static Supplier<Evidence> cut(Stage stage, Random random) {
        String name = stage.newName();
        Target target = stage.createTarget(name, random);
        Client sender = Client.connect(stage.options.onKernel(random.nextInt(Cluster.KERNELS)));
        Target gate = closedGate(sender, name);
        List<Promise<Integer>> results = IntStream.range(0, 200)
                .mapToObj(id -> gate.take(Note.numbered(id, Producer.NOTE_BYTES)))
                .toList();
        String ending = Stage.join(sender.ended()).type();
        List<Outcome> outcomes =
                results.stream().map(result -> Stage.outcome(sender, result)).toList();
        sender.abort();
        target.open();
        stage.awaitNotes(target, 1);
        return () -> new ClientCutEvidence(ending, outcomes, stage.await(target.read()));
    }

    /** The first process answers some calls, sits on the rest, and dies. */
    static Supplier<Evidence> inbox(Stage stage, Random random) {
        String name = stage.newName();
        int answered = random.nextInt(CALLS);
        List<InboxEvidence.Call> firstCalls = new CopyOnWriteArrayList<>();
        List<InboxEvidence.Call> secondCalls = new CopyOnWriteArrayList<>();
        CompletableFuture<Integer> stalled = new CompletableFuture<>();
        Client first = Client.connect(stage.options.named(name));
        Inbox inbox = first.publish("inbox", Inbox.class, number -> {
            firstCalls.add(new InboxEvidence.Call(number, first.callId()));
            if (number < answered) {
                return Promise.of(1);
            }
            stalled.complete(number);
            return first.promise(new CompletableFuture<Integer>());
        });
        stage.create(name, Actor.class, Blueprint.of(Player.class), random.nextInt(Cluster.KERNELS));
        first.once("fill", () -> first.lookup(name, Actor.class).fill(inbox, CALLS));
        Stage.join(stalled);
        Stage.sleep(random.nextInt(50));
        first.abort();
        try (Client second = Client.connect(stage.options.named(name))) {
            Inbox again = second.publish("inbox", Inbox.class, number -> {
                secondCalls.add(new InboxEvidence.Call(number, second.callId()));
                return Promise.of(2);
            });
            List<Integer> answers = second.await(
                    second.once("fill", () -> second.lookup(name, Actor.class).fill(again, CALLS)), Stage.PATIENCE);
            return () -> new InboxEvidence(answered, firstCalls, secondCalls, answers);
        }
    }

    private static Target closedGate(Client client, String name) {
        Target target = client.lookup(name, Target.class);
        Target gate = target.gate();
        client.await(target.reach(0), Stage.PATIENCE);
        return gate;
    }

    private static List<Promise<Integer>> sendKeyed(Client client, String name, int calls) {
        Target target = client.lookup(name, Target.class);
        return IntStream.range(0, calls)
                .mapToObj(id -> client.once("key-" + id, () -> target.take(Note.numbered(id, 0))))
                .toList();
    }
}
