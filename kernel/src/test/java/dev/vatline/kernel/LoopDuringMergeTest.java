package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A promise's value holds a promise that resolves back to it, while its own watch is answered by way of a retiring kernel. */
class LoopDuringMergeTest {
    private final Script script = new Script();

    @Test
    void theHeirMakesFewFramesWhileTheRetiringKernelIsSilent() {
        script.vat("ann", 0);
        long bob = script.vat("bob", 2);
        script.on("pair", play -> {
            Act.MakePromise inner = play.makePromise();
            play.act(new Act.Resolve(inner.resolver(), new Outcome.Reference(play.argument(0))));
            play.await(inner.promise(), value("told"));
            play.tell(play.argument(2), "keep", play.argument(1), inner.promise());
        });
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0), play.argument(1)))));
        script.on("close", play -> {
            long[] saved = play.delivery.state().references();
            play.act(new Act.Resolve(saved[0], new Outcome.Data(value("", saved[1]))));
        });
        Caller visitor = script.caller(1, "visitor", false);
        Act.MakePromise outer = visitor.makePromise();
        visitor.ask(
                script.find(visitor, "ann"), "pair", outer.promise(), outer.resolver(), script.find(visitor, "bob"));
        visitor.line.leave();
        script.settle();
        script.rig.machines.get(1).use(kernel -> kernel.mergeInto(0, List.of(0, 1, 2)));
        script.rig.clock.runUntil(
                "the rows were going", () -> script.kernel(1).mergeProgress() == MergeProgress.MERGING);
        script.rig.network.freeze(1, 2, 3000);
        script.rig.clock.runUntil("the rows had gone", () -> script.kernel(1).mergeProgress() == MergeProgress.MERGED);
        script.rig.network.freeze(0, 1, 3000);
        Machine heir = script.rig.machines.getFirst();
        heir.crawl();
        long framesBefore = framesOf(heir);

        script.client.tell(bob, "close");
        script.rig.clock.runFor(2000);

        assertThat(script.seen).containsExactly("told");
        assertThat(framesOf(heir) - framesBefore).isLessThan(500);
        script.rig.clock.runUntil("the merge was done", () -> script.kernel(1).mergeProgress() == MergeProgress.DONE);
        script.settle();
        assertThat(heir.kernel().census().promiseEntries()).isZero();
    }

    /** How many frames have come to a kernel, its own too. */
    private static long framesOf(Machine machine) {
        long[] frames = {0};
        Space.ARRIVALS.forEach(machine.rows, (_, in) -> frames[0] += in.number());
        return frames[0];
    }
}
