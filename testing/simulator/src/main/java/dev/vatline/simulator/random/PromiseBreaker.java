package dev.vatline.simulator.random;

import dev.vatline.base.Names;
import dev.vatline.node.diagnosis.Breaker;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Step;
import dev.vatline.simulator.World;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.SplittableRandom;

/** Breaks programs' promises while kernels are being abandoned, as an operator would who tires of waiting. */
final class PromiseBreaker {
    /** Programs and the oracle then take the failure as they take one from the loss. */
    private static final String REASON = "this promise is abandoned";

    private static final int MOST_TRIES = 8;

    private final World world;
    private final Recorder recorder;
    private final SplittableRandom dice;

    PromiseBreaker(World world, Recorder recorder, long seed) {
        this.world = world;
        this.recorder = recorder;
        dice = new SplittableRandom(seed * 67);
    }

    /** Most promises have settled or are declined, so it tries several. */
    void breakSome() {
        List<Ref> promises = recorder.undecidedPromises();
        for (int tries = dice.nextInt(MOST_TRIES); tries > 0 && !promises.isEmpty(); tries--) {
            Ref promise = promises.get(dice.nextInt(promises.size()));
            if (mayHaveBroken(promise)) {
                recorder.add(new Step("operator", 0, new Event.MayBeBroken(promise)));
            }
        }
    }

    private boolean mayHaveBroken(Ref promise) {
        try {
            Probe probe = new Probe(world.operator("east"), world::await, (_, _) -> {});
            Breaker.Broken broken = Breaker.breakPromise(probe, Words.name(promise.name(), Names.Kind.PROMISE), REASON);
            world.trace().note("the operator breaks " + broken);
            return true;
        } catch (Breaker.Declined | NoSuchElementException _) {
            return false;
        } catch (IllegalStateException unknown) {
            world.trace().note("breaking " + promise + " gives " + unknown.getMessage());
            return true;
        }
    }
}
