package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.simulator.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A parked step may have been a runaway, so it runs again only when its code may have changed. */
class ParkedRetriesTest {
    private static final String SOURCE = """
            interface Account extends Remote { void start(); Promise<Long> days(); }
            interface Steps { void accrue(); }
            class Vat extends Durable<Steps> implements Account, Steps {
              long days;
              public void start() { later().accrue(); }
              public void accrue() { days = 365 / (days + %d); }
              public Promise<Long> days() { return Promise.of(days); }
            }""";
    private static final int VATS = 8;

    interface Account extends Remote {
        void start();

        Promise<Long> days();
    }

    private App app;
    private List<Account> accounts;

    @BeforeEach
    void parkAStepInEachVat(@TempDir Path builds) {
        app = new App(World.plan().regions("east").replicas(1), builds, SOURCE.formatted(0));
        accounts = IntStream.range(0, VATS)
                .mapToObj(i -> app.create("acct/" + i, Account.class, 0))
                .toList();
        accounts.forEach(Account::start);
        assertThat(failedRuns()).isEqualTo(VATS);
    }

    @Test
    void aMovedVatRunsOnlyItsOwnParkedStepAgain() {
        IntStream.range(0, VATS).forEach(i -> app.move("acct/" + i, 1));

        assertThat(failedRuns()).isEqualTo(2 * VATS);
    }

    @Test
    void anUpgradeRunsParkedStepsAgainOnlyOnTheNewVersion() {
        app.upgrade(SOURCE.formatted(1));

        assertThat(failedRuns()).isEqualTo(VATS);
        accounts.forEach(account -> assertThat(app.client.await(account.days())).isEqualTo(365));
    }

    @Test
    void anUpgradeToTheRunningJarRunsEachParkedStepOnceMore() {
        app.upgrade(SOURCE.formatted(0));

        assertThat(failedRuns()).isEqualTo(2 * VATS);
    }

    private long failedRuns() {
        app.world.run(Duration.ofSeconds(3));
        return app.world.logs().stream()
                .filter(line -> line.toString().contains("a turn failed"))
                .count();
    }
}
