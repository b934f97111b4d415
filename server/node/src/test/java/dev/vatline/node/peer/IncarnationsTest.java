package dev.vatline.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.Storage;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Address;
import dev.vatline.platform.disk.RealDisk;
import dev.vatline.platform.netty.NettyLoop;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which of node 0's processes node 1 will talk to, while it is connected to none. */
class IncarnationsTest {
    @TempDir
    static Path folder;

    @AutoClose
    private final NettyLoop loop = NettyLoop.start("incarnations");

    private final Self self = new Self(
            "b",
            Founding.metadata(
                    "test",
                    new Layout(3, Placement.REGION, 1),
                    Tokens.digest("secret"),
                    Stream.of("a", "b", "c")
                            .map(name -> new Founding.Founder(name, "east", new Address(name, 1)))
                            .toList()));
    private final Incarnations incarnations =
            new Incarnations(self, 1, 1, new RestoreMarks(loop, new Storage(RealDisk.at(folder), null)));

    @Test
    void aProcessThatWasDisplacedStaysOut() {
        assertTheFirstStaysOutAfter(32);
    }

    @Test
    void howeverManyHaveFollowedIt() {
        assertTheFirstStaysOutAfter(1_000);
    }

    @Test
    void aDisplacedProcessIsToldSo() {
        assertTheFirstStaysOutAfter(1_000);

        assertThat(incarnations.introductionTo(0).displaced()).hasSize(32).contains(new Incarnation.Displaced(0, 1));
    }

    /** The clock was set back between the two, so the dead one has the higher number. */
    @Test
    void aLatePacketOfADeadProcessDoesNotDisplaceOneThatHasJustBeenHeard() {
        assertThat(meet(5, 0)).isNull();

        assertThat(meet(9, 1)).isNotNull();
        assertThat(meet(5, 2)).isNull();
    }

    @Test
    void aSuccessorThatComesAtOnceIsLetInWhenTheHolderStaysSilent() {
        assertThat(meet(5, 0)).isNull();
        assertThat(meet(9, 0)).isNotNull();

        assertThat(meet(9, 1_000)).isNull();
        assertThat(meet(5, 1_000)).isNotNull();
        assertThat(meet(5, 2_000)).isNotNull();
    }

    @Test
    void onlyAnAnswerFromAfterTheHolderWasMetDisplacesIt() {
        assertThat(meet(3, 0)).isNull();
        assertThat(meet(5, 1_000)).isNull();

        assertThat(incarnations.meet(0, 9, Incarnation.UNKNOWN, 5_000)).isEqualTo(Incarnations.UNPROVEN);
        assertThat(incarnations.meet(0, 9, 3, 6_000)).isEqualTo(Incarnations.UNPROVEN);
        assertThat(incarnations.of(0)).isEqualTo(5);
    }

    /** Meets a process that has just answered. */
    private String meet(long number, long nowMillis) {
        return incarnations.meet(0, number, incarnations.of(0), nowMillis);
    }

    private void assertTheFirstStaysOutAfter(int successors) {
        for (long number = 1; number <= 1 + successors; number++) {
            assertThat(meet(number, number * 1_000)).isNull();
        }

        long laterMillis = (2 + successors) * 1_000L;
        assertThat(meet(1, laterMillis)).isNotNull();
        assertThat(meet(1, laterMillis + 1_000)).isNotNull();
    }
}
