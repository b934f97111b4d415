package dev.vatline.audit.drive;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.audit.check.Claim;
import dev.vatline.audit.check.Verdict;
import dev.vatline.audit.vats.Actor;
import dev.vatline.audit.vats.Outcome;
import dev.vatline.audit.vats.Player;
import dev.vatline.audit.vats.Recorder;
import dev.vatline.audit.vats.Target;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What trials share: a client, an actor in each kernel, and the names of the vats that they make. */
final class Stage {
    static final Duration PATIENCE = Duration.ofSeconds(90);

    final ClientOptions options;
    final Client client;
    final List<Actor> cast;
    final Verdict verdict;
    private final AtomicInteger names = new AtomicInteger();

    Stage(ClientOptions options, Verdict verdict) {
        this.options = options;
        this.verdict = verdict;
        // Kernel 2 is led by eu-2, which has quick paths to both of the others.
        client = Client.connect(options.onKernel(2));
        cast = IntStream.range(0, Cluster.KERNELS)
                .mapToObj(kernel -> create(newName(), Actor.class, Blueprint.of(Player.class), kernel))
                .toList();
        cast.forEach(actor -> await(actor.meet(cast)));
    }

    String newName() {
        return "audit-" + names.incrementAndGet();
    }

    <T extends Remote> T create(String name, Class<T> type, Blueprint blueprint, int kernel) {
        return client.await(
                client.create(name, type, blueprint.fromProgram("audit").onKernel(kernel)), PATIENCE);
    }

    Target createTarget(String name, Random random) {
        return create(
                name, Target.class, Blueprint.of(Recorder.class, Optional.empty()), random.nextInt(Cluster.KERNELS));
    }

    Actor anyActor(Random random) {
        return cast.get(random.nextInt(cast.size()));
    }

    <T extends @Nullable Object> T await(Promise<T> promise) {
        return client.await(promise, PATIENCE);
    }

    /** Waits for a target's notes. If they do not come, its receipts will show which are missing. */
    void awaitNotes(Target target, int notes) {
        Outcome outcome = outcome(client, target.reach(notes));
        verdict.check(
                Claim.COMPLETION,
                outcome.equals(Outcome.SUCCEEDED),
                () -> "waiting for " + notes + " notes: " + outcome);
    }

    static Outcome outcome(Client holder, Promise<?> result) {
        try {
            holder.await(result, PATIENCE);
            return Outcome.SUCCEEDED;
        } catch (Failure failure) {
            return Outcome.of(failure);
        }
    }

    static <T> T join(CompletableFuture<T> future) {
        return future.copy().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
    }

    static void sleep(int millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException error) {
            throw new IllegalStateException(error);
        }
    }
}
