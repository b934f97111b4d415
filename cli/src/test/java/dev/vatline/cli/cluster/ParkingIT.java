package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.cli.TestPrograms;
import java.io.IOException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** An upgrade with a faulty step, on real nodes and from the command line. */
@Timeout(300)
class ParkingIT extends OnThreeNodes {
    private static final String SOURCE = """
            package app;
            import dev.vatline.api.*;
            interface Payer extends Remote {
                Promise<Long> pay(long cents);
                Promise<Long> begin(long cents);
                Promise<Long> held();
            }
            interface Steps { Promise<Long> settle(long cents); }
            public final class Bank extends Durable<Steps> implements Payer, Steps {
                private long held;
                public Promise<Long> pay(long cents) { held += cents; return later().settle(cents); }
                public Promise<Long> begin(long cents) { pay(cents); return held(); }
                public Promise<Long> settle(long cents) { held -= cents; return Promise.of(cents / DIVISOR); }
                public Promise<Long> held() { return Promise.of(held); }
            }
            """;

    @Test
    void aFaultyStepIsParkedAndARollbackFinishesItsWork() throws Exception {
        launcher.succeed("deploy " + jar("sound", 1) + " --name bank");
        launcher.succeed("vats create bank bank app.Bank");
        launcher.succeed("upgrade " + jar("faulty", 0) + " --name bank");
        launcher.succeed("call bank begin 1");
        FutureTask<Launcher.Ran> payment = new FutureTask<>(() -> launcher.succeed("call bank pay 500 --timeout 200"));
        Thread.startVirtualThread(payment);
        while (!launcher.run("status").output().contains("with 1 more") && !payment.isDone()) {
            Thread.sleep(100);
        }
        String waiting = launcher.succeed("promises --json")
                .json()
                .at("/promises/0/promise")
                .asString();

        Launcher.Ran status = launcher.run("status");
        assertThat(status.exitCode()).isEqualTo(3);
        assertThat(status.output()).contains("parked turns: 1, with 1 more").doesNotContain("healthy");
        assertThat(launcher.succeed("why " + waiting).output())
                .contains("is parked by ArithmeticException", "Bank.java:13");
        assertThat(launcher.succeed("parked --stacks").output()).containsPattern("  at .*\\(Bank.java:13\\)");
        JsonNode parked = launcher.succeed("parked --json").json().at("/parked/0");
        assertThat(parked.get("vat").asString()).isEqualTo("bank");
        assertThat(launcher.succeed("parked --fail " + parked.get("id").asString())
                        .output())
                .contains("Retried 0, and failed 1.");
        assertThat(launcher.succeed("parked --retry all --vat bank").output()).contains("Retried 1,");
        assertThat(launcher.succeed("parked").output()).containsPattern("bank +o[0-9.]+ +2 +0 .*ArithmeticException");

        launcher.succeed("rollback bank");
        assertThat(payment.get().output().lines()).endsWith("500");
        assertThat(launcher.succeed("call bank held").output().strip()).isEqualTo("1");
        assertThat(launcher.succeed("status --wait 60").output()).contains("failures that nobody observed: 1");
        assertThat(launcher.succeed("failures --retry all").output()).contains("Retried 1,");
        assertThat(launcher.succeed("call bank held").output().strip()).isEqualTo("0");
        assertThat(launcher.succeed("status --wait 60").output()).contains("is healthy");
    }

    private String jar(String name, int divisor) throws IOException {
        return TestPrograms.compile(folder, name, SOURCE.replace("DIVISOR", "" + divisor))
                .getFileName()
                .toString();
    }
}
