package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Each of these benchmarks checks its own answers, and fails if a node dies. */
@Timeout(600)
class OverloadIT {
    @TempDir
    Path folder;

    @Test
    void aTurnThatAsksForMoreThanTheHeapFailsAndItsNodeGoesOn() throws Exception {
        assertThat(run("hog huge --heap 64m --delay 0 --seconds 0")
                        .get("rounds")
                        .asInt())
                .isOne();
    }

    @Test
    void clientsThatSendMoreThanTheHeapAtOnceAreAllAnswered() throws Exception {
        assertThat(run("hog large --heap 64m --delay 0 --seconds 0")
                        .get("rounds")
                        .asInt())
                .isOne();
    }

    @Test
    void aSurgeIsAnsweredInTheEnd() throws Exception {
        assertThat(run("surge --seconds 1").get("goodput_share").asDouble()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"overload", "agents", "timers", "account"})
    void aCrowdFinishesItsWorkBesideANeighbour(String kind) throws Exception {
        assertThat(run("crowd " + kind + " --vats 20 --seconds 1")
                        .get("neighbour_p99_ms")
                        .asDouble())
                .isPositive();
    }

    @Test
    void abandonedPromisesLeaveNothing() throws Exception {
        JsonNode figures = run("soak --nodes 3 --seconds 3 --overlap 2");

        assertThat(figures.get("abandoned_promises").asInt()).isPositive();
        assertThat(figures.get("entries_after").asInt()).isZero();
    }

    private JsonNode run(String arguments) throws Exception {
        return Launcher.packaged(folder)
                .succeed("bench overload " + arguments + " --json")
                .json();
    }
}
