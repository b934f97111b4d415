package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RenamedRefusalTest {
    private static final String REFUSAL = " static class %1$s extends Refusal { %1$s() { super(\"no\"); } }";
    private static final String TEST = "(kept != null && kept.is(%s.class))";

    @Test
    void anExceptionThatVanishesIsARemoval() {
        Versions app = new Versions(source(REFUSAL.formatted("Closed"), "", "0"));
        byte[] renamed = Jars.compile(source(REFUSAL.formatted("Shut"), "", "0"));

        assertThat(app.upgrade(renamed, false)).singleElement().asString().contains("mark it @SavedAs(\"Closed\")");
        assertThat(app.upgrade(renamed, true)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"Closed, Other", "Closed, Closed", "IllegalStateException, Closed"})
    void lookingForAnotherInItsPlaceIsRefusedEvenWithRemovalsAllowed(String sought, String remaining) {
        Versions app = new Versions(source("Failure kept;" + REFUSAL.formatted("Closed"), "", TEST.formatted(sought)));
        byte[] next = Jars.compile(source(
                "Failure kept;" + REFUSAL.formatted(remaining) + REFUSAL.formatted("Shut"),
                "",
                TEST.formatted("Shut")));

        assertThat(app.upgrade(next, true)).singleElement().asString().endsWith("--vouch exception:" + sought);
        assertThat(app.upgrade(next, false, "exception:" + sought)).isEmpty();
    }

    @Test
    void eachVersionKnowsTheOthersFailures() {
        String members = "%1$s static class %2$s extends Refusal { %2$s() { super(\"no\"); } } Failure kept;";
        String keep = "case 'keep' -> kept = Promise.failed(new %s()).failure().orElseThrow();";
        Versions app = new Versions(
                source(members.formatted("", "Closed"), keep.formatted("Closed"), "kept.is(Closed.class)"));
        app.run("keep");
        assertThat(app.upgrade(source(
                        members.formatted("@SavedAs(\"Closed\")", "AccountClosed"),
                        keep.formatted("AccountClosed"),
                        "kept.is(AccountClosed.class)")))
                .isEmpty();

        assertThat(app.run("")).isEqualTo("true");
        assertThat(app.run("keep")).isEqualTo("true");
        app.switchTo(1);
        assertThat(app.run("")).isEqualTo("true");
    }
}
