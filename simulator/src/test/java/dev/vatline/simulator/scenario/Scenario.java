package dev.vatline.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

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
    void setTheStage() {
        stage = new Stage(layout);
        a = stage.actor("A");
        b = stage.actor("B");
        c = stage.actor("C");
        d = stage.actor("D");
        e = stage.actor("E");
    }

    @AfterEach
    void tablesEndEmpty() {
        stage.strike();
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
