package dev.vatline.cli.web;

import dev.vatline.cli.TestPrograms;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Web calls that are in flight while their program is upgraded. */
class WebUpgradeIT {
    private static final String SOURCE = """
            package app;
            import dev.vatline.api.*;
            record Money(long amount) { %s }
            interface Teller extends Remote { Teller whenOpen(); void open(); Promise<Long> cents(Money sum); Promise<Money> same(Money sum); }
            public final class Bank extends Durable<Void> implements Teller {
                private final Deferred<Teller> opened = newPromise();
                public Teller whenOpen() { return opened.promise().as(Teller.class); }
                public void open() { opened.resolver().resolve(this); }
                public Promise<Long> cents(Money sum) { return Promise.of(sum.amount() * %d); }
                public Promise<Money> same(Money sum) { return Promise.of(sum); }
            }
            """;
    private static final String MIGRATION = """
            record Euros(long amount) {}
            @Migration(from = 1) static Money of(Euros old) { return new Money(old.amount() * 100); }
            """;

    @Test
    void jsonIsReadAsWhatItWasWrittenFor(@TempDir Path folder) throws Exception {
        Path first = TestPrograms.compile(folder, "euros", SOURCE.formatted("", 100));
        Path next = TestPrograms.compile(folder, "cents", SOURCE.formatted(MIGRATION, 1));
        try (LocalCluster cluster = LocalCluster.start(ClusterPlan.of(1).replicas(1))) {
            Scripts.run(
                    cluster,
                    "gateway/upgrade.test.js",
                    Map.of("FIRST_JAR", first.toString(), "NEXT_JAR", next.toString()));
        }
    }
}
