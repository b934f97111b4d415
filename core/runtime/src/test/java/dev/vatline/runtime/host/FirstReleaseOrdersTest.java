package dev.vatline.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.VatRuntime;
import dev.vatline.runtime.program.Jar;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.wire.Act;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first release did not say which collections were sorted, so one whose enum has been reordered looks like a list. */
class FirstReleaseOrdersTest {
    private static final long HOST = Names.host(0);
    private static final String SORTED = "EnumSet<Day> days;";

    private final Bench bench = new Bench(
            "app",
            new VatRuntime(Topology.fixed(List.of("east")), Bench.class.getClassLoader()).programs(Settings.DEFAULT)
                    ::run);
    private long sleeper;

    @BeforeEach
    void saveAsTheFirstReleaseDid() {
        byte[] jar = jar("List<Day> days = List.of(Day.SUN, Day.MON);");
        bench.ask(HOST, "install", "app", Jar.digest(jar), null, List.of(), List.of(jar));
        sleeper = bench.create("app.A");
        release(SORTED + "record R(long a, long b) {} R r;", FrontDesk.Intent.DEPLOY);
    }

    @Test
    void anOldCollectionIsSortedWhileNoOtherVersionCouldHaveSavedAnOrder() {
        install();
        assertThat(bench.ask(sleeper, "show")).isEqualTo("[MON, SUN]");
    }

    @Test
    void afterARemovalItWaitsForATypeThatKeepsItsOrder() {
        finish(release(SORTED + "record R(long a) {} R r;", FrontDesk.Intent.UPGRADE_WITH_REMOVALS));
        install();
        assertIsParked(sleeper);

        finish(release("Set<Day> days; record R(long a) {} R r;", FrontDesk.Intent.UPGRADE));
        install();
        assertThat(bench.ask(sleeper, "show")).isEqualTo("[SUN, MON]");
    }

    @Test
    void aRollbackKeepsTheOrderThatAnUnsortedTypeSaved() {
        finish(release(
                "List<Day> days = List.of(Day.SUN, Day.MON); record R(long a, long b) {} R r;",
                FrontDesk.Intent.UPGRADE));
        install();
        long later = bench.create("app.A");

        finish(RegistryTest.onceLoaded(bench, bench.call(HOST, "revert", "app", 1)));
        install();
        assertIsParked(later);
    }

    private void assertIsParked(long object) {
        for (int attempt = 0; attempt < 2; attempt++) {
            Turn turn = bench.call(object, "show");
            assertThat(turn.isParked()).isTrue();
            assertThat(turn.outcome().toString()).contains("would lose the order");
        }
    }

    private static byte[] jar(String members) {
        return Jars.compile("""
                enum Day { MON, SUN } interface I extends Remote { Promise<String> show(); }
                class A extends Durable<Void> implements I { %s public Promise<String> show() { return Promise.of("" + days); } }
                """.formatted(members));
    }

    /** As an upgrade or a move does. */
    private void install() {
        Bench.acts(bench.call(HOST, "push", "app", 0, true), Act.Send.class)
                .forEach(send -> bench.deliver(HOST, send.message()));
    }

    private void finish(Turn changing) {
        RegistryTest.finish(bench, changing);
    }

    private Turn release(String members, FrontDesk.Intent intent) {
        return RegistryTest.onceLoaded(bench, bench.call(HOST, "release", "app", jar(members), intent));
    }
}
