package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RenamedRefusalTest {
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
