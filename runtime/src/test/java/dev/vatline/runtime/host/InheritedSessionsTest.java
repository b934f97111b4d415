package dev.vatline.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Names;
import dev.vatline.runtime.Bench;
import org.junit.jupiter.api.Test;

class InheritedSessionsTest {
    private static final long HOST = Names.host(0);

    private final Bench bench = Bench.onClassPath();

    @Test
    void anHeirTakesTheSessionsOfAHolderThatMayMakeNoMore() {
        for (int number = 0; number < SystemObject.MOST_SESSION_NAMES; number++) {
            bench.call(HOST, "holdSession", "shop", "till-" + number, 0);
        }

        bench.ask(HOST, "inheritSession", "shop", "survivor", 7);

        assertThat(bench.ask(HOST, "holdSession", "shop", "survivor", 0)).hasToString("7");
        assertThatThrownBy(() -> bench.ask(HOST, "holdSession", "shop", "new", 0))
                .hasMessageContaining("too many session names");
    }
}
