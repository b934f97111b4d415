package dev.vatline.simulator.random;

import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Page;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.turn.ParkedTurn;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.oracle.program.Actor;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Faults in a run's programs, which park their turns, and the operator who retries or fails those. */
final class Bugs {
    private static final int PERCENT = 5;
    private static final int MISREAD_PERCENT = 10;
    private static final Duration ROUND = Duration.ofMillis(150);

    /** Stops a turn that would get through if it were run again. */
    static final class Bug extends StackOverflowError {}

    final Mishaps mishaps;

    private final SplittableRandom dice;
    private final SplittableRandom decisions;
    private boolean areActive;

    Bugs(long seed) {
        dice = new SplittableRandom(seed * 43);
        decisions = new SplittableRandom(seed * 101);
        mishaps = new Mishaps(seed, this::areActive);
    }

    boolean areActive() {
        return areActive;
    }

    void setActive(boolean active) {
        areActive = active;
    }

    boolean strike() {
        return areActive && dice.nextInt(100) < PERCENT;
    }

    /** Whether a step is to meet a value that it cannot read, which parks it alone. */
    boolean misread() {
        return areActive && dice.nextInt(100) < MISREAD_PERCENT;
    }

    /** Looks at each kernel again and again, until the faults end. */
    void attend(World world) {
        AdminClient operator = world.operator("east");
        world.kernelIds().forEach(kernel -> attend(world, operator, kernel));
    }

    /** A timer that always throws is failed, and any other turn is retried. */
    CompletableFuture<AdminReply> decide(AdminClient operator, int kernel, ParkedTurn turn) {
        boolean isHopeless = turn.failure().type().equals(Actor.Tantrum.class.getSimpleName());
        return operator.ask(decision(kernel, isHopeless ? Decide.Action.FAIL : Decide.Action.RETRY, turn.id()));
    }

    /** Its number comes from the seed. It becomes the key of a row, and so changes the sizes of batches. */
    Decide decision(int kernel, Decide.Action action, long id) {
        return new Decide(kernel, action, new long[] {id}, "", decisions.nextLong(1L << 62, Long.MAX_VALUE));
    }

    private void attend(World world, AdminClient operator, int kernel) {
        var _ = operator.ask(new AdminRequest.Examine(kernel, Query.of(Range.all(Space.PARKED_TURNS))))
                .thenAccept(reply -> {
                    if (areActive && reply instanceof AdminReply.Examined(Page page)) {
                        for (Fact fact : page.facts()) {
                            var _ = decide(operator, kernel, ((Fact.Parked) fact).turn());
                        }
                    }
                    if (areActive) {
                        world.after(ROUND, () -> attend(world, operator, kernel));
                    }
                });
    }
}
