package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.kernel.turn.Programs;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RunawaysTest {
    private final LoadedProgram program = LoadedProgram.load(Jars.compile("""
            interface Job extends Remote { void spin(int groups); }
            class App extends Durable<Void> implements Job {
              public void spin(int groups) { "".matches("(|)".repeat(groups) + "(?!)"); }
            }
            """));
    private final Runaways runaways = new Runaways();
    private Programs opening = open();
    private final Bench bench = new Bench("app", delivery -> opening.run(delivery));

    @Test
    void onlyTheSameTurnUnderANewLeadershipIsHurried() {
        long app = bench.create("app.App");
        program.limitProcessorTime(Duration.ofMillis(60));
        assertThatThrownBy(() -> bench.ask(app, "spin", 60)).hasMessageContaining("more than 60 ms");
        assertThatThrownBy(() -> bench.ask(app, "spin", 60)).hasMessageContaining("more than 60 ms");

        opening = open();
        assertThatThrownBy(() -> bench.ask(app, "spin", 60)).hasMessageContaining("more than 25 ms");

        opening = open();
        assertThatThrownBy(() -> bench.ask(app, "spin", 61)).hasMessageContaining("more than 60 ms");
    }

    private Programs open() {
        return runaways.around(delivery -> new TurnRunner(new TurnScope(delivery), program).run(_ -> null));
    }
}
