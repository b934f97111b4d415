package dev.vatline.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.Caps;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each test in every {@link Layout}, and demands empty tables after it. */
@ParameterizedClass
@EnumSource(Layout.class)
@OnStageThread
abstract class Scenario {
    @Parameter
    Layout layout;

    Stage stage;
    Actor a;
    Actor b;
    Actor c;
    Actor d;
    Actor e;

    @BeforeEach
    @OnStageThread
    void setTheStage() {
        stage = new Stage(layout, caps());
        a = stage.actor("A");
        b = stage.actor("B");
        c = stage.actor("C");
        d = stage.actor("D");
        e = stage.actor("E");
    }

    @AfterEach
    @OnStageThread
    void tablesEndEmpty() {
        stage.strike();
    }

    /** A soft limit this low has every call counted, so that a count which is never taken back shows. */
    Caps caps() {
        return new Caps(512 << 10, 1L << 30, 1L << 30, 64 << 10, 1_000_000);
    }

    List<String> heardBy(String object) {
        return stage.diary().of(object);
    }

    /** Shows that a test reached the race that it is about. Within one kernel everything happens at the same time. */
    void assertRaced(String earlier, String later) {
        if (layout != Layout.ONE_KERNEL) {
            assertThat(stage.diary().between(earlier, later)).isPositive();
        }
    }

    /** "m1" to "mN". */
    static List<String> messages(int count) {
        return IntStream.rangeClosed(1, count).mapToObj(number -> "m" + number).toList();
    }
}
