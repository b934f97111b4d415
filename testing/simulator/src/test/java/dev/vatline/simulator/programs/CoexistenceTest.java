package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.ProgramInfo;
import dev.vatline.values.directory.TrialRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each edit passes as an upgrade of all vats. Only those after which both versions read each other's messages can be for some. */
class CoexistenceTest {
    private static final String SOURCE = """
            package app; import dev.vatline.api.*; import java.util.*;
            enum Kind { CASH } enum Mood { CALM }
            sealed interface Order {} record Buy(long count) implements Order {}
            record Payment(int cents, Kind kind) {} record Row(long sum) {} record Terms(long limit) {}
            interface Books extends Remote { Promise<Integer> pay(Payment payment, Order order, int fee); /*method*/ }
            interface Later { void again(int count); /*step*/ }
            class Child extends Durable<Void> { Child(Terms terms) {} } /*class*/
            class Vat extends Durable<Later> implements Books, Later {
              final Table<Integer, Row> rows = table(); Books peer; Mood mood; int small; /*member*/
              public Promise<Integer> pay(Payment payment, Order order, int fee) {
                directory().create("c", Remote.class, Blueprint.of(Child.class, (Object) null)); /*code*/ return null;
              }
              public void again(int count) {}
            }""";

    private static final String NEW_METHOD = "/*method*/ -> void audit(); ~ /*member*/ -> public void audit() {}";
    private static final String NEW_CLASS = "/*class*/ -> class Extra extends Durable<Void> {}";

    @TempDir
    Path builds;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "/*code*/ -> small++;",
                "/*member*/ -> long limit = 5; record Note(String text) {} Table<Long, Note> notes = table();",
                "int small -> long small",
                "/*step*/ -> void net(); ~ /*member*/ -> public void net() {} ~ /*code*/ -> after(peer).net();",
                "/*member*/ -> long big; record Old(int small) {} @Migration(from = 1) void up(Old old) { big = old.small(); } ~ int small; -> ;",
                NEW_METHOD,
                NEW_CLASS + " ~ /*code*/ -> new Extra();"
            })
    void whatStaysInsideOneVatMayDiffer(String edits) {
        assertThat(refusal(edits)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Kind kind) -> Kind kind, Optional<String> memo) | only the new version has app.Vat.pay() argument 1.memo",
                "int cents -> long cents | argument 1.cents is int in the running version, and long in the new",
                "int fee -> long fee | argument 3 is int",
                "int fee) -> int fee, Optional<String> memo) | only the new version has app.Vat.pay() argument 4",
                "Promise<Integer> -> Promise<Long> | app.Vat.pay() result is",
                "CASH -> CASH, CARD | kind=CARD",
                "CALM -> CALM, CROSS | mood=CROSS",
                "/*class*/ -> record Sell(long count) implements Order {} | argument 2=Sell",
                "Row(long sum) -> Row(long sum, long held) | rows{}.value.held",
                "Row -> Line | the record app.Line has another name",
                "Terms(long limit) -> Terms(long limit, long fee) | app.Child(record) argument 1.fee",
                "Child(Terms terms) -> Child(Terms terms, Optional<String> memo) | the constructor app.Child(",
                NEW_METHOD + " ~ /*code*/ -> peer.audit(); | app.Vat.audit(), and its code calls that",
                NEW_METHOD
                        + " ~ /*code*/ -> List.of(peer).forEach(Books::audit); | app.Vat.audit(), and its code calls",
                NEW_CLASS + " ~ /*code*/ -> Blueprint.of(Extra.class); | the constructor app.Extra()",
                NEW_CLASS + " ~ /*code*/ -> Blueprint.of(vatName()); | the constructor app.Extra()",
                "/*member*/ -> Vat() {} Vat(int size) {} ~ /*code*/ -> Blueprint.of(getClass(), 1); | the constructor app.Vat(",
                NEW_CLASS
                        + " ~ /*code*/ -> new Blueprint(vatName(), List.of(), null, null); | the constructor app.Extra()"
            })
    void whatOneVersionCouldSendToTheOtherMayNotDiffer(String edits, String reason) {
        assertThat(refusal(edits).orElseThrow()).contains("could not read each other's messages", reason);
    }

    /** @param edits such as {@code old -> new}, between tildes */
    private Optional<String> refusal(String edits) {
        String source = SOURCE;
        for (String edit : edits.split(" ~ ", -1)) {
            String[] sides = edit.split(" -> ", -1);
            source = source.replace(sides[0], sides[1]);
        }
        Client client = World.plan()
                .regions("east")
                .nodesPerRegion(1)
                .replicas(1)
                .start()
                .client("east");
        client.await(
                client.frontDesk().deploy("app", SourceJars.compile(SOURCE, builds), Intent.DEPLOY, Optional.empty()));
        var request = new TrialRequest(List.of("a*"), Intent.UPGRADE, DeployOptions.NONE, false);
        Promise<ProgramInfo> tried = client.frontDesk().upgradeOnly("app", SourceJars.compile(source, builds), request);
        try {
            client.await(tried);
            return Optional.empty();
        } catch (Failure refused) {
            return Optional.of(refused.message());
        }
    }
}
