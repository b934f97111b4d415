package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.runtime.Bench;
import dev.vatline.runtime.logging.LogLine;
import dev.vatline.runtime.logging.TurnLog;
import dev.vatline.runtime.logging.VatLog;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import org.junit.jupiter.api.Test;

class LoggingTest {
    private final VatLog log = new VatLog();

    @Test
    void bothKindsOfLoggerWriteFromInfoUp() {
        run("""
                SYSTEM.log(System.Logger.Level.DEBUG, "hidden"); SLF4J.debug("hidden");
                SYSTEM.log(System.Logger.Level.WARNING, "paid {0}", 5);
                org.slf4j.MDC.put("payer", "ann");
                SLF4J.atInfo().log("two\\nlines {}", "\\u001b");
                SLF4J.error("caught {}", 7, new IllegalStateException("why"));
                """);
        run("List.of(\"again\").forEach(SLF4J::info);");

        assertThat(log.lines())
                .extracting(line -> line.toString().replaceFirst("\\S+ ", "").replaceAll("\\s+at .*", ""))
                .containsExactly(
                        "WARN bench system: paid 5",
                        "INFO bench app.App: {payer=ann} two\n    lines ?",
                        "ERROR bench app.App: {payer=ann} caught 7\n    java.lang.IllegalStateException: why",
                        "INFO bench app.App: again");
    }

    @Test
    void aRefusalUndoesItsLinesAndAnAbortedTurnHasAStack() {
        assertThatThrownBy(() -> run("SLF4J.info(\"trying\"); if (count > 0) throw new Refusal(\"no\");"));
        assertThatThrownBy(() -> run("while (count > 0) {}"));

        assertThat(log.lines()).hasSize(2).allMatch(LogLine::isUndone);
        assertThat(log.lines().getLast().stack()).contains("TurnAborted", "app.App.run(App.java:4)");
    }

    @Test
    void aFloodIsCutOffWithANotice() {
        run("for (int i = 0; i < 100_000; i++) SLF4J.info(\"line {}\", i);");

        assertThat(log.lines()).hasSize(VatLog.VAT_LINES_PER_SECOND + 1);
        assertThat(log.lines().getLast().message()).startsWith("too many lines");
    }

    private void run(String body) {
        LoadedProgram program = LoadedProgram.load(IsolationTest.program(body, """
                static final System.Logger SYSTEM = System.getLogger("system");
                static final org.slf4j.Logger SLF4J = org.slf4j.LoggerFactory.getLogger(App.class);
                """));
        Bench bench = new Bench(
                TurnLog.around(delivery -> new TurnRunner(new TurnScope(delivery), program).run(_ -> null), log)::run);
        bench.ask(bench.create("app.App"), "run");
    }
}
