package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.wire.Act;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A constructor does not run for old objects, so an upgrade says when one starts something new. */
class ConstructorWorkTest {
    private static final String TIMER = "after(Duration.ofDays(1)).net();";
    private static final String MIGRATION = "@Migration(from = %1$d) void from%1$d(None old) { %2$s }";

    private final Versions app = new Versions(source("", ""));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            after(Duration.ofDays(1)).net();                   | the step net
            net();                                             | the step net
            schedule(Duration.ofDays(1), S::net);              | the step net
            schedule(Duration.ofDays(1), steps -> steps.net()); | the step net
            peer.run("hello");                                 | the call run
            directory().end("old");                            | the call end
            """)
    void newWorkIsRefusedUntilTheDeployerSaysThatOldObjectsNeedNone(String body, String work) {
        byte[] next = Jars.compile(source(body, ""));
        assertThat(app.upgrade(next, true))
                .singleElement()
                .asString()
                .startsWith("the constructor of app.A now starts " + work)
                .endsWith("--vouch constructor:app.A");
        assertThat(app.upgrade(next, false, "constructor:app.A")).isEmpty();
        assertThat(app.upgrade(source(body, "int unrelated;"))).isEmpty();
    }

    @Test
    void aMigrationThatStartsItIsEnoughAndRunsOnce() {
        assertThat(app.upgrade(source(TIMER, MIGRATION.formatted(1, "")))).hasSize(1);
        assertThat(app.upgrade(source(TIMER, MIGRATION.formatted(1, TIMER)))).isEmpty();
        assertThat(Bench.acts(app.turn(""), Act.Await.class)).hasSize(1);
        assertThat(Bench.acts(app.turn(""), Act.Await.class)).isEmpty();
    }

    @Test
    void aMigrationThatHasAlreadyRunIsNotEnough() {
        assertThat(app.upgrade(source("", MIGRATION.formatted(1, "")))).isEmpty();
        assertThat(app.upgrade(source(TIMER, MIGRATION.formatted(1, TIMER)))).hasSize(1);
        assertThat(app.upgrade(source(TIMER, MIGRATION.formatted(1, "") + MIGRATION.formatted(2, TIMER))))
                .hasSize(1);
        assertThat(app.upgrade(source(TIMER, MIGRATION.formatted(1, TIMER) + MIGRATION.formatted(2, TIMER))))
                .isEmpty();
    }

    @Test
    void workThatIsOnlyMovedOrRenamedIsNotNew() {
        Versions netting = new Versions(source(TIMER, ""));
        String renamed = source("net();", "").replace("net", "clear").replace("S { void", "S { @SavedAs(\"net\") void");
        assertThat(netting.upgrade(renamed)).isEmpty();
    }

    private static String source(String constructor, String members) {
        return """
                interface I extends Remote { void run(String what); }
                interface S { void net(); }
                record None() {}
                class A extends Durable<S> implements I, S {
                  I peer;
                  A() { %s }
                  %s
                  public void run(String what) {}
                  public void net() { %s }
                }""".formatted(constructor, members, TIMER);
    }
}
