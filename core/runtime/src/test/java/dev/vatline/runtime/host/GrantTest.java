package dev.vatline.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Grant;
import dev.vatline.values.Packed;
import dev.vatline.values.RemoteMethod;
import dev.vatline.values.RemoteType;
import dev.vatline.values.Shape;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.Order;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class GrantTest {
    private static final long HOST = Names.host(0);
    private static final Grant TELLER = new Grant("teller", false, List.of("clearing", "bank/*"));
    private static final Grant OPERATOR = Grant.everything("operator");
    private static final Order ORDER = new Order(
            "bank/1",
            "",
            "Any",
            Optional.empty(),
            new Packed(new byte[0], List.of()),
            Optional.empty(),
            Optional.empty(),
            Optional.empty());

    private final Bench bench = Bench.onClassPath();

    @Test
    void aTokenLooksUpOnlyItsNames() {
        assertPassedOn(bench.callAs(TELLER, HOST, "lookup", "clearing", ""));
        assertPassedOn(bench.callAs(TELLER, HOST, "lookup", "bank/oslo", ""));
        for (String name : List.of("clearing2", "bank", "Bank/oslo", "vault")) {
            assertNotAllowed(bench.callAs(TELLER, HOST, "lookup", name, ""));
        }
    }

    @Test
    void administrationNeedsItsOwnRight() {
        Map<String, Object[]> calls = Map.of(
                "create", new Object[] {ORDER, true, ""},
                "list", new Object[] {"", "", 10, ""},
                "end", new Object[] {"bank/1", ""},
                "deploy", new Object[] {"app", new byte[0], FrontDesk.Intent.DEPLOY},
                "rollBack", new Object[] {"app"},
                "programs", new Object[0]);
        calls.forEach((method, arguments) -> {
            assertNotAllowed(bench.callAs(TELLER, HOST, method, arguments));
            assertPassedOn(bench.callAs(OPERATOR, HOST, method, arguments));
        });
    }

    @Test
    void creatingIsNoWayAroundTheNames() {
        assertNotAllowed(bench.callAs(new Grant("narrow", true, List.of()), HOST, "create", ORDER, true, ""));
    }

    @Test
    void noClientCanCallWhatHostsCallOnEachOther() {
        Map<String, RemoteMethod> internal =
                new TreeMap<>(RemoteType.of(Host.class).methods());
        internal.keySet().removeAll(RemoteType.of(FrontDesk.class).methods().keySet());
        assertThat(internal).hasSizeGreaterThan(10);
        internal.forEach((name, method) -> assertNotAllowed(bench.callAs(
                OPERATOR,
                HOST,
                name,
                method.parameters().stream().map(Shape::ofAbsent).toArray())));
    }

    @Test
    void aSessionNameBelongsToItsHolderAndStaysWithItsFirstKernel() {
        assertThat(bench.ask(HOST, "holdSession", "ann", "main", 3)).isEqualTo(3L);
        assertThat(bench.ask(HOST, "holdSession", "ann", "main", 4)).isEqualTo(3L);
        assertThat(bench.ask(HOST, "holdSession", "bob", "main", 4)).isEqualTo(4L);
        Act.Send claim = Bench.acts(bench.callAs(TELLER, HOST, "claimSession", "main"), Act.Send.class)
                .getFirst();
        assertThat(Values.decode(claim.message(), Object.class, bench.scope()))
                .isEqualTo(List.of("holdSession", "teller", "main", 0L));
    }

    private static void assertPassedOn(Turn turn) {
        assertThat(Bench.acts(turn, Act.Send.class)).hasSize(1);
    }

    private static void assertNotAllowed(Turn turn) {
        assertThat(turn.acts()).isEmpty();
        assertThat(turn.outcome())
                .isInstanceOfSatisfying(
                        Outcome.Failure.class,
                        failure -> assertThat(failure.type()).isEqualTo("NotAllowed"));
    }
}
