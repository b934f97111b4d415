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
            record Quote(long amount) {}
            record Order(long amount, long limit) {}
            interface Teller extends Remote {
                Teller whenOpen(); void open(); Promise<Long> cents(Money sum); Promise<Money> same(Money sum);
                Promise<Long> centsAt(Money sum, Teller teller); Promise<Quote> quote(); Promise<Long> ofQuote(Quote quote);
                Promise<Long> limit(Order order); Promise<Void> keepFive(Teller keeper); Promise<Void> keep(Object item); Promise<Object> kept();
            }
            public final class Bank extends Durable<Void> implements Teller {
                private final Deferred<Teller> opened = newPromise();
                private Object kept;
                public Promise<Void> keepFive(Teller keeper) { return keeper.keep(new Money(5)); }
                public Promise<Void> keep(Object item) { kept = item; return Promise.done(); }
                public Promise<Object> kept() { return Promise.of(kept); }
                public Promise<Long> centsAt(Money sum, Teller teller) { return cents(sum); }
                public Promise<Quote> quote() { return Promise.of(new Quote(500)); }
                public Promise<Long> ofQuote(Quote quote) { return Promise.of(quote.amount()); }
                public Promise<Long> limit(Order order) { return Promise.of(order.limit()); }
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
        upgradeAndRun(folder);
    }

    @Test
    void anOldRecordInANewResultIsMigratedWhenItIsPassedOn(@TempDir Path folder) throws Exception {
        upgradeAndRun(folder, "gateway/old-record.test.js");
    }

    private static void upgradeAndRun(Path folder, String... scripts) throws Exception {
        Path first = TestPrograms.compile(folder, "euros", SOURCE.formatted("", 100));
        Path next = TestPrograms.compile(folder, "cents", SOURCE.formatted(MIGRATION, 1));
        try (LocalCluster cluster = LocalCluster.start(ClusterPlan.of(1).replicas(1))) {
            Scripts.run(
                    cluster,
                    "gateway/upgrade.test.js",
                    Map.of("FIRST_JAR", first.toString(), "NEXT_JAR", next.toString()));
            for (String script : scripts) {
                Scripts.run(cluster, script);
            }
        }
    }
}
