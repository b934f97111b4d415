package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapWaitsTest {
    private final Script script = new Script(Settings.DEFAULT.with(Caps.DEFAULT.forHeap(45 << 20, 1)));

    @ParameterizedTest
    @CsvSource({
        "free, 9, 0",
        "crash, 9, 0",
        "move, 9, 0",
        "free, 140000, 0",
        "free, 140000, 2",
        "crash, 140000, 2",
        "move, 140000, 2"
    })
    void aHeavyTurnWaitsForMemoryAndThenTakesEffectOnceAndInOrder(String ending, int paddingBytes, int firstGrants) {
        long ann = script.vat("ann", 1);
        long neighbour = script.vat("neighbour", 1);
        long bob = script.vat("bob", 2);
        Machine machine = script.rig.machines.get(1);
        int[] grants = {firstGrants};
        machine.use(kernel -> kernel.heed(new Pressure() {
            @Override
            public boolean claimsHeap(long vat, int percent) {
                return grants[0]-- > 0;
            }
        }));
        script.on("heavy", play -> {
            long[] objects =
                    LongStream.range(0, 4000).map(_ -> play.makeObject()).toArray();
            play.act(new Act.Send(play.argument(0), padded("first", paddingBytes, objects), Names.NONE));
        });
        script.on("light", play -> play.tell(play.argument(0), "second"));
        script.client.tell(ann, "heavy", bob);
        script.client.tell(ann, "light", bob);
        script.client.tell(neighbour, "meanwhile");
        script.rig.clock.runFor(2000);
        assertThat(script.seen).containsExactly("meanwhile");

        switch (ending) {
            case "crash" -> machine.crash(10);
            case "move" -> script.client.await(script.move(ann, 1, 0));
            default -> grants[0] = Integer.MAX_VALUE;
        }
        script.rig.clock.runFor(2000);
        script.settle();

        assertThat(script.seen).containsExactly("meanwhile", "first", "second");
        if (ending.equals("move")) {
            script.client.await(script.move(ann, 0, 1));
        }
        script.finish();
    }
}
