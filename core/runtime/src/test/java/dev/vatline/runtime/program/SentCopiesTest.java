package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.wire.Act;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender cannot decide whether two of its receiver's collections are one object. */
class SentCopiesTest {
    private static final String PROGRAM = """
            interface I extends Remote { void go(String way); void open(List<Long> payees, List<Long> awaited);
              Promise<List<List<Long>>> twice(); Promise<String> sign(); }
            interface S { void open(List<Long> payees, List<Long> awaited); void got(Promise<List<List<Long>>> p); }
            class A extends Durable<S> implements I, S { List<Long> payees, awaited;
              public void open(List<Long> payees, List<Long> awaited) { this.payees = payees; this.awaited = awaited; }
              public void got(Promise<List<List<Long>>> p) { open(p.get().get(0), p.get().get(1)); }
              public Promise<List<List<Long>>> twice() { return Promise.of(Collections.nCopies(2, new ArrayList<>(List.of(7L)))); }
              public Promise<String> sign() { awaited.clear(); return Promise.of("paid " + payees); }
              public void go(String way) { var both = new ArrayList<>(List.of(7L)); switch (way) {
                case "call" -> export(I.class, this).open(both, both);
                case "step" -> later().open(both, both);
                default -> { var p = export(I.class, this).twice(); after(p).got(p); } } } }""";

    @ParameterizedTest
    @ValueSource(strings = {"call", "step", "result"})
    void aListThatIsSentTwiceArrivesAsTwo(String way) {
        Bench bench = Jars.bench(LoadedProgram.load(Jars.compile(PROGRAM)));
        long object = bench.create("app.A");
        Turn turn = bench.call(object, "go", way);
        for (Act.Send call : Bench.acts(turn, Act.Send.class)) {
            bench.settle(call.result(), bench.deliver(object, call.message()).outcome());
        }
        Bench.acts(turn, Act.Await.class).forEach(bench::resume);

        assertThat(bench.ask(object, "sign")).isEqualTo("paid [7]");
    }
}
