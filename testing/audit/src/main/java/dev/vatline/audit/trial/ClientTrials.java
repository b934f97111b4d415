package dev.vatline.audit.trial;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.ClientCutEvidence;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.check.InboxEvidence;
import dev.vatline.audit.check.KeyEvidence;
import dev.vatline.audit.check.SavedEvidence;
import dev.vatline.audit.check.TogetherEvidence;
import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.vats.Actor;
import dev.vatline.audit.vats.Inbox;
import dev.vatline.audit.vats.Note;
import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Player;
import dev.vatline.audit.vats.Producer;
import dev.vatline.audit.vats.Target;
import dev.vatline.client.Client;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Trials in which a client of their own dies, is taken over or is cut. */
public final class ClientTrials {
    private static final int CALLS = 30;

    private ClientTrials() {}

    /** The first process dies at any moment, or is still sending when the second takes over. */
    public static Supplier<Evidence> keys(Stage stage, Random random) {
        return keys(stage, random, random.nextInt(20));
    }

    /** The second process comes this much later. */
    public static Supplier<Evidence> keys(Stage stage, Random random, int pauseMillis) {
        String name = stage.newName();
        Target target = stage.createTarget(name, random);
        Client first = Client.connect(stage.options(random).named(name));
        sendKeyed(first, name, random.nextInt(CALLS));
        Waiting.sleep(pauseMillis);
        boolean dies = random.nextBoolean();
        if (dies) {
            first.abort();
        }
        try (Client second = Client.connect(stage.options(random).named(name))) {
            if (!dies) {
                sendKeyed(first, name, CALLS);
            }
            List<Integer> positions = sendKeyed(second, name, CALLS).stream()
                    .map(result -> second.await(result, Waiting.PATIENCE))
                    .toList();
            if (!dies) {
                Failure reason = Waiting.join(first.ended());
                Outcome late =
                        Stage.outcome(first, first.lookup(name, Target.class).take(Note.numbered(0, 0)));
                stage.verdict.check(Claim.TAKEOVER, late.isNotRun(), () -> late + " after " + reason);
            }
            return () -> new KeyEvidence(positions, stage.await(target.read()));
        } finally {
            first.abort();
        }
    }

    /** The notes are still held behind a promise when their sender dies. */
    public static Supplier<Evidence> saved(Stage stage, Random random) {
        String name = stage.newName();
        Target target = stage.createTarget(name, random);
        Client sender = Client.connect(stage.options(random).named(name));
        Target gate = closedGate(sender, name);
        IntStream.range(0, CALLS).forEach(id -> gate.tell(Note.numbered(id, 0)));
        Waiting.join(sender.saved());
        sender.abort();
        Client.connect(stage.options(random).named(name)).close();
        target.open();
        stage.awaitNotes(target, CALLS);
        return () -> new SavedEvidence(CALLS, stage.await(target.read()));
    }

    /** Each callback sends two notes, and the client has so little room that every send waits for the last one's save. */
    public static Supplier<Evidence> callbacks(Stage stage, Random random) {
        String name = stage.newName();
        Target target = stage.createTarget(name, random);
        try (Client sender = Client.connect(stage.options(random).withUnsavedBytes(1))) {
            Target same = sender.lookup(name, Target.class);
            var triggers = IntStream.range(0, CALLS / 2)
                    .mapToObj(_ -> sender.<Integer>newPromise())
                    .toList();
            var done = new CompletableFuture<Void>();
            var left = new AtomicInteger(triggers.size());
            for (var trigger : triggers) {
                var _ = sender.future(trigger.promise()).thenAccept(first -> {
                    same.tell(Note.numbered(first, 0));
                    same.tell(Note.numbered(first + 1, 0));
                    if (left.decrementAndGet() == 0) {
                        done.complete(null);
                    }
                });
            }
            IntStream.range(0, triggers.size())
                    .forEach(index -> triggers.get(index).resolver().resolve(2 * index));
            Waiting.join(done);
            Waiting.join(sender.saved());
        }
        stage.awaitNotes(target, CALLS);
        return () -> new SavedEvidence(CALLS, stage.await(target.read()));
    }

    public static Supplier<Evidence> cut(Stage stage, Random random) {
        return cut(stage, random, Runnable::run);
    }

    /** Takes what runs the flood, perhaps under a fault. */
    public static Supplier<Evidence> cut(Stage stage, Random random, Consumer<Runnable> around) {
        String name = stage.newName();
        Target target = stage.createTarget(name, random);
        Client sender = Client.connect(stage.options(random).onKernel(stage.anyKernel(random)));
        Target gate = closedGate(sender, name);
        List<Promise<Integer>> results = new ArrayList<>();
        around.accept(() ->
                IntStream.range(0, 200).forEach(id -> results.add(gate.take(Note.numbered(id, Producer.NOTE_BYTES)))));
        String ending = Waiting.join(sender.ended()).type();
        List<Outcome> outcomes =
                results.stream().map(result -> Stage.outcome(sender, result)).toList();
        sender.abort();
        target.open();
        stage.awaitNotes(target, 1);
        return () -> new ClientCutEvidence(ending, outcomes, stage.await(target.read()));
    }

    /** The sender is cut in the middle of its requests. One that throws midway must send nothing. */
    public static Supplier<Evidence> together(Stage stage, Random random) {
        String name = stage.newName();
        Target first = stage.createTarget(name + "/first", random);
        Target second = stage.createTarget(name + "/second", random);
        Client sender = Client.connect(stage.options(random));
        Target one = closedGate(sender, name + "/first");
        Target other = closedGate(sender, name + "/second");
        try {
            sender.together(() -> {
                one.tell(Note.numbered(-1, 0));
                throw new CancellationException();
            });
        } catch (CancellationException _) {
            // The targets will show whether anything was sent.
        }
        int bytes = Producer.NOTE_BYTES + random.nextInt(Producer.NOTE_BYTES);
        for (int id = 0; id < 100; id++) {
            Note note = Note.numbered(id, bytes);
            sender.together(() -> List.of(one.take(note), other.take(note)));
        }
        Waiting.join(sender.ended());
        sender.abort();
        first.open();
        second.open();
        return () -> new TogetherEvidence(stage.await(first.read()), stage.await(second.read()));
    }

    /** The first process answers some calls, sits on the rest, and dies. */
    public static Supplier<Evidence> inbox(Stage stage, Random random) {
        String name = stage.newName();
        int answered = random.nextInt(CALLS);
        List<InboxEvidence.Call> firstCalls = new CopyOnWriteArrayList<>();
        List<InboxEvidence.Call> secondCalls = new CopyOnWriteArrayList<>();
        CompletableFuture<Integer> stalled = new CompletableFuture<>();
        Client first = Client.connect(stage.options(random).named(name));
        Inbox inbox = first.publish("inbox", Inbox.class, number -> {
            firstCalls.add(new InboxEvidence.Call(number, first.callId()));
            if (number < answered) {
                return Promise.of(1);
            }
            stalled.complete(number);
            return first.promise(new CompletableFuture<Integer>());
        });
        stage.create(name, Actor.class, Blueprint.of(Player.class), stage.anyKernel(random));
        first.once("fill", () -> first.lookup(name, Actor.class).fill(inbox, CALLS));
        Waiting.join(stalled);
        Waiting.sleep(random.nextInt(50));
        first.abort();
        try (Client second = Client.connect(stage.options(random).named(name))) {
            Inbox again = second.publish("inbox", Inbox.class, number -> {
                secondCalls.add(new InboxEvidence.Call(number, second.callId()));
                return Promise.of(2);
            });
            List<Integer> answers = second.await(
                    second.once("fill", () -> second.lookup(name, Actor.class).fill(again, CALLS)), Waiting.PATIENCE);
            return () -> new InboxEvidence(answered, firstCalls, secondCalls, answers);
        }
    }

    static Target closedGate(Client client, String name) {
        Target target = client.lookup(name, Target.class);
        Target gate = target.gate();
        client.await(target.reach(0), Waiting.PATIENCE);
        return gate;
    }

    private static List<Promise<Integer>> sendKeyed(Client client, String name, int calls) {
        Target target = client.lookup(name, Target.class);
        return IntStream.range(0, calls)
                .mapToObj(id -> client.once("key-" + id, () -> target.take(Note.numbered(id, 0))))
                .toList();
    }
}
