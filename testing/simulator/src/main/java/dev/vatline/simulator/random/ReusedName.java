package dev.vatline.simulator.random;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.Posts;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Gives one name to vat after vat, and moves each, while POSTs ask who has it. A POST must reach a vat that had the name while
 * it was under way. It may fail only if the name was changing hands meanwhile.
 */
final class ReusedName {
    interface Tenant extends Remote {
        Promise<Long> number();
    }

    static final class Numbered extends Durable<Void> implements Tenant {
        private final long number;

        Numbered(long number) {
            this.number = number;
        }

        @Override
        public Promise<Long> number() {
            return Promise.of(number);
        }
    }

    private static final String NAME = "let";
    private static final Duration PATIENCE = Duration.ofMinutes(30);

    private final World world;
    private final SplittableRandom dice;
    private final List<Integer> kernels;
    final Client owner;
    private final Excuses excuses;
    private final List<String> wrong = new ArrayList<>();

    /** Twice the number of the vat that has the name, and one more from the order to end it until the next has been made. */
    private long stage = -1;

    private CompletableFuture<?> change;
    private boolean isStuck;

    ReusedName(World world, SplittableRandom dice, Client owner, Excuses excuses) {
        this.excuses = excuses;
        this.world = world;
        this.dice = dice;
        this.owner = owner;
        kernels = world.kernelIds();
        change = createNext();
        world.await(change);
    }

    void act(Posts port, boolean mayUseReplies) {
        if (change.isDone() && !isStuck && !owner.ended().isDone() && dice.nextInt(6) == 0) {
            change = dice.nextBoolean() ? replace() : move();
        }
        long before = stage;
        String key = "who-" + dice.nextLong();
        CompletableFuture<Object> answer = switch (dice.nextInt(mayUseReplies ? 3 : 2)) {
            case 0 -> port.sendWithoutKey(NAME, "number");
            case 1 -> port.sendForPromises(port.of(key, NAME, "number"));
            default -> port.send(port.of(key, NAME, "number"));
        };
        var _ = answer.thenAccept(result -> {
            boolean isRight = result instanceof Long number
                    ? number >= before / 2 && number <= (stage + 1) / 2
                    : excuses.cover(result.toString())
                            || port.client().ended().isDone()
                            || before != stage
                            || stage % 2 == 1;
            if (!isRight) {
                wrong.add(result + " between the stages " + before + " and " + stage);
            }
        });
    }

    /** Comes once the world has healed, and has a client that has not ended. */
    void finish(Client client) {
        if (!world.runUntil(change::isDone, PATIENCE)) {
            throw world.failure("a name that POSTs use could not be moved or given anew");
        }
        world.settle();
        if (!wrong.isEmpty()) {
            throw world.failure("a POST to a reused name got " + wrong.getFirst());
        }
        stage |= 1;
        end(world, client);
    }

    /** Nobody may have the name. */
    static void end(World world, Client client) {
        Promise<Void> ended = client.end(NAME);
        if (!world.runUntil(ended::isSettled, PATIENCE)) {
            throw world.failure("a name that POSTs use could not be ended");
        }
        var _ = ended.failure();
    }

    private CompletableFuture<?> replace() {
        stage++;
        return owner.future(owner.end(NAME))
                .thenCompose(_ -> createNext())
                .handle((_, failure) -> isStuck = failure != null);
    }

    private CompletableFuture<?> createNext() {
        Blueprint next = Blueprint.of(Numbered.class, (stage + 1) / 2).onKernel(anyKernel());
        return owner.future(Promise.of(owner.create(NAME, Tenant.class, next))).thenRun(() -> stage++);
    }

    private CompletableFuture<?> move() {
        return owner.future(owner.frontDesk().move(Move.to(NAME, anyKernel(), Move.Authority.FORCED)))
                .exceptionally(_ -> null);
    }

    private int anyKernel() {
        return kernels.get(dice.nextInt(kernels.size()));
    }
}
