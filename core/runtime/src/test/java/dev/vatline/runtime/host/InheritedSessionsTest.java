package dev.vatline.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Names;
import dev.vatline.runtime.Bench;
import dev.vatline.values.Values;
import dev.vatline.wire.Act;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class InheritedSessionsTest {
    private static final long HOST = Names.host(0);

    private final Bench bench = Bench.onClassPath();

    @Test
    void onlyTheEndOfItsLatestClaimFreesAName() {
        Object first = claim();
        claim();
        bench.ask(HOST, "freeSession", "shop", "till", first);
        assertThat(bench.ask(HOST, "holdSession", "shop", "till", 5)).hasToString("3");

        bench.ask(HOST, "freeSession", "shop", "till", claim());

        assertThat(bench.ask(HOST, "holdSession", "shop", "till", 5)).hasToString("5");
    }

    private Object claim() {
        Act.Send open = Bench.acts(bench.call(HOST, "holdSession", "shop", "till", 3), Act.Send.class)
                .getFirst();
        return ((List<?>) Values.decode(open.message(), Object.class, bench.scope())).getLast();
    }

    @Test
    void anHeirTakesTheSessionsOfAHolderThatMayMakeNoMore() {
        for (int number = 0; number < SessionNames.MOST_NEW; number++) {
            bench.call(HOST, "holdSession", "shop", "till-" + number, 0);
        }

        bench.ask(HOST, "inheritSession", "shop", "survivor", 7);

        assertThat(bench.ask(HOST, "holdSession", "shop", "survivor", 0)).hasToString("7");
        assertThatThrownBy(() -> bench.ask(HOST, "holdSession", "shop", "new", 0))
                .hasMessageContaining("too many session names");
    }

    @Test
    void aHoldersNamesCountAgainstItForOnlyAWeekAndStillKeepTheirKernels() {
        for (int week = 0; week < 2; week++) {
            for (int number = 0; number < SessionNames.MOST_NEW; number++) {
                assertThat(bench.ask(HOST, "holdSession", "shop", week + "-" + number, 3))
                        .hasToString("3");
            }
            bench.pass(Duration.ofDays(6).toMillis());
            assertThatThrownBy(() -> bench.ask(HOST, "holdSession", "shop", "new", 0))
                    .hasMessageContaining("too many session names");
            bench.pass(Duration.ofDays(1).toMillis());
        }

        assertThat(bench.ask(HOST, "holdSession", "shop", "0-0", 5)).hasToString("3");
    }
}
