package dev.vatline.runtime.vat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.program.LoadedProgram;
import dev.vatline.values.References;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An account is also a viewer. A reference that was exported as a viewer must not let anyone withdraw. */
class NarrowExportTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "return viewer;",
                "kept = viewer; return this;",
                "export(Account.class, this).show(List.of(viewer)); return this;",
                "App made = new App(); export(Account.class, made); return export(Viewer.class, made);"
            })
    void aReferenceThatHidesMethodsOfItsObjectCannotLeaveTheTurn(String body) {
        Bench bench = bench(body);
        assertThatThrownBy(() -> bench.ask(bench.create("app.App"), "share"))
                .hasMessageContaining("this Viewer cannot be passed or saved");
    }

    @Test
    void aNarrowReferenceCanBeCalledAndANewObjectHasOnlyTheNarrowInterface() {
        Bench bench = bench("viewer.balance(); return export(Viewer.class, new App());");
        long viewer =
                References.handleOf(bench.ask(bench.create("app.App"), "share")).name();
        assertThat(bench.ask(viewer, "balance")).isEqualTo(5L);
        assertThatThrownBy(() -> bench.ask(viewer, "withdraw")).hasMessageContaining("UnknownMethod");
    }

    private static Bench bench(String body) {
        return Jars.bench(LoadedProgram.load(Jars.compile("""
                interface Viewer extends Remote { Promise<Long> balance(); }
                interface Account extends Viewer { void withdraw(); void show(List<Viewer> all); Viewer share(); }
                class App extends Durable<Void> implements Account { Viewer kept;
                  public Promise<Long> balance() { return Promise.of(5L); }
                  public void withdraw() {}
                  public void show(List<Viewer> all) {}
                  public Viewer share() { Viewer viewer = export(Viewer.class, this); %s }
                }
                """.formatted(body))));
    }
}
