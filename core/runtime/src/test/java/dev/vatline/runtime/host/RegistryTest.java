package dev.vatline.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.program.Jar;
import dev.vatline.runtime.program.LoadedProgram;
import dev.vatline.runtime.program.Schema;
import dev.vatline.runtime.program.Signatures;
import dev.vatline.runtime.program.Upgrade;
import dev.vatline.values.PlainValues;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RegistryTest {
    private static final long HOST = Names.host(0);
    private static final String PAYER = "interface I extends Remote { Promise<Long> pay(%1$s); }"
            + " class App extends Durable<Void> implements I { public Promise<Long> pay(%1$s) { return null; } }";

    private static final String BALANCES =
            "record Bal(long free%s) {} class App extends Durable<Void> { Table<Long, Bal> rows = table(); }";

    private final Bench bench = Bench.onClassPath();

    @Test
    void anUpgradeThatCannotBeSentToEveryKernelIsAbandoned() {
        release("class App extends Durable<Void> {}", FrontDesk.Intent.DEPLOY);
        bench.call(HOST, "subscribe", "app", 1);
        bench.call(HOST, "subscribe", "app", 2);
        List<?> before = install();
        Turn upgrading = release("class App extends Durable<Void> { int added; }", FrontDesk.Intent.UPGRADE);
        Act.Await staged = Bench.acts(upgrading, Act.Await.class).getFirst();
        bench.settle(staged.promises()[0], Outcome.Data.NOTHING);
        bench.settle(staged.promises()[1], new Outcome.Failure(Outcome.Certainty.NOT_RUN, "ConnectionCut", "", ""));

        Turn unstaging = bench.resume(staged);

        assertThat(Bench.acts(unstaging, Act.Send.class)).hasSize(2);
        assertThat(install()).as("version 1, and no other").isEqualTo(before);
        Act.Await unstaged = Bench.acts(unstaging, Act.Await.class).getFirst();
        Arrays.stream(unstaged.promises()).forEach(push -> bench.settle(push, Outcome.Data.NOTHING));
        Turn abandoned = bench.resume(unstaged);
        assertThat(Bench.acts(abandoned, Act.Resolve.class).getFirst().outcome().toString())
                .contains("did not reach every kernel", "ConnectionCut");
        assertThat(bench.ask(HOST, "listProgramsOfShard").toString()).contains("version=1", "changing=false");
    }

    @Test
    void aRollbackThatFailsAfterItsSwitchNamesTheVersionToAskFor() {
        release("class App extends Durable<Void> {}", FrontDesk.Intent.DEPLOY);
        finish(release("class App extends Durable<Void> { int added; }", FrontDesk.Intent.UPGRADE));
        bench.call(HOST, "subscribe", "app", 1);
        Act.Await staged = Bench.acts(revert(null), Act.Await.class).getFirst();
        bench.settle(staged.promises()[0], Outcome.Data.NOTHING);
        Act.Await switched = Bench.acts(bench.resume(staged), Act.Await.class).getFirst();
        bench.settle(switched.promises()[0], new Outcome.Failure(Outcome.Certainty.NOT_RUN, "ConnectionCut", "", ""));

        assertThat(Bench.acts(bench.resume(switched), Act.Resolve.class)
                        .getFirst()
                        .outcome()
                        .toString())
                .contains("vatline rollback app --to 1");
    }

    @Test
    void aChangeOfRecordsWaitsOutTheClocksOnBothSidesOfItsSwitch() {
        String source = "record Money(%s) {} class App extends Durable<Void> { Money last; }";
        release(source.formatted("long cents"), FrontDesk.Intent.DEPLOY);
        Turn turn = release(source.formatted("long cents, long fee"), FrontDesk.Intent.UPGRADE);

        List<String> delayed = new ArrayList<>();
        while (!Bench.acts(turn, Act.Await.class).isEmpty()) {
            Act.Await step = Bench.acts(turn, Act.Await.class).getFirst();
            if (Math.abs(step.deadlineMillis() - Bench.NOW_MILLIS - 1000) <= 1) {
                delayed.add(PlainValues.label(step.message().bytes()));
            }
            turn = bench.resume(step);
        }
        assertThat(delayed).containsExactly("switchRecords", "switched");
    }

    @Test
    void eachJarOfAChangeTravelsInAMessageOfItsOwn() {
        release("class App extends Durable<Void> {}", FrontDesk.Intent.DEPLOY);
        release("class App extends Durable<Void> { int added; }", FrontDesk.Intent.UPGRADE);

        assertThat(Bench.acts(bench.call(HOST, "push", "app", 1, true), Act.Send.class))
                .filteredOn(send -> PlainValues.label(send.message().bytes()).equals("install"))
                .map(install -> ((List<?>) ((List<?>) PlainValues.of(install.message())).get(5)).size())
                .containsExactly(1, 1);
    }

    @Test
    void anHeirStillKnowsWhatTheLostVersionsSaved() {
        String table = "class App extends Durable<Void> { Table<%s, Long> rows = table(); }";
        release(table.formatted("Long"), FrontDesk.Intent.DEPLOY);
        finish(release("class App extends Durable<Void> {}", FrontDesk.Intent.UPGRADE_WITH_REMOVALS));

        assertThat(release(heirOf(bench), table.formatted("String"), FrontDesk.Intent.UPGRADE)
                        .outcome()
                        .toString())
                .contains("key was Long and is now String");
    }

    @Test
    void anHeirTakesAProgramThatOnlyAnEarlierReleaseCouldLoad() {
        byte[] jar = Jars.compile("class App extends Durable<Void> { static int calls; }");
        Installation installed = new Installation(
                Jar.digest(jar), Optional.empty(), List.of(), Optional.empty(), Optional.empty(), Optional.empty());

        assertThat(bench.ask(HOST, "inheritProgram", "app", 1, installed, jar).toString())
                .contains("cannot be loaded");

        assertThat(upgrade("class App extends Durable<Void> {}")).contains("--vouch history:app");
        assertThat(Bench.acts(vouch("class App extends Durable<Void> {}", "history:app"), Act.Send.class))
                .as("the mended version is sent to the kernel")
                .hasSize(1);
    }

    @Test
    void anHeirThatIsGivenNoHistoryOfAReleasesProgramNeedsTheDeployersWordOnce() {
        String source = "class App extends Durable<Void> { %s }";
        byte[] jar = Jars.compile(source.formatted(""));
        Installation installed = new Installation(
                Jar.digest(jar), Optional.empty(), List.of(), Optional.empty(), Optional.empty(), Optional.empty());
        bench.ask(HOST, "inheritProgram", "app", 1, installed, jar);
        String next = source.formatted("Table<String, Long> rows = table();");

        assertThat(upgrade(next)).contains("--vouch history:app");
        assertThat(release(heirOf(bench), next, FrontDesk.Intent.UPGRADE)
                        .outcome()
                        .toString())
                .contains("--vouch history:app");
        assertThat(vouch(next, "history:app").outcome().toString()).doesNotContain("Failure");
        assertThat(release(heirOf(bench), next, FrontDesk.Intent.UPGRADE)
                        .outcome()
                        .toString())
                .doesNotContain("Failure");
    }

    @Test
    void aProgramWithOneVersionHasNoHistoryToLose() {
        release("class App extends Durable<Void> {}", FrontDesk.Intent.DEPLOY);

        assertThat(release(heirOf(bench), "class App extends Durable<Void> { int added; }", FrontDesk.Intent.UPGRADE)
                        .outcome()
                        .toString())
                .doesNotContain("Failure");
    }

    @Test
    void theCodeOfAVersionThatAReleaseCheckedIsReadFromItsJar() {
        String source = "class App extends Durable<Void> { static class Closed extends RuntimeException {} }";
        storeAsAReleaseDid(source);

        assertThat(upgrade(source.replace("Closed", "Shut"))).contains("the exception Closed is removed");
    }

    private Turn vouch(String source, String word) {
        DeployOptions options = DeployOptions.NONE.vouching(List.of(word));
        return onceLoaded(
                bench,
                bench.call(HOST, "release", "app", Jars.compile(source), FrontDesk.Intent.UPGRADE, null, options));
    }

    @Test
    void theHistoryThatAnHeirWasGivenOutlivesThatHeir() {
        String table = "class App extends Durable<Void> { Table<%s, Long> rows = table(); }";
        release(table.formatted("Long"), FrontDesk.Intent.DEPLOY);
        finish(release("class App extends Durable<Void> {}", FrontDesk.Intent.UPGRADE_WITH_REMOVALS));

        assertThat(release(heirOf(heirOf(bench)), table.formatted("String"), FrontDesk.Intent.UPGRADE)
                        .outcome()
                        .toString())
                .contains("key was Long and is now String");
    }

    @Test
    void aFieldThatAReleaseRemovedAndAddedAgainKeepsItsFirstValue() {
        assertThat(changeOfAFieldThatCameBackAfter(2)).contains("its first value has changed");
    }

    @Test
    void aFieldThatAReleaseRemovedInItsThirteenthVersionKeepsItsFirstValue() {
        assertThat(changeOfAFieldThatCameBackAfter(12)).contains("its first value has changed");
    }

    @Test
    void aFieldThatAllOfAReleasesVersionsHadCanStartAsAnything() {
        assertThat(changeAfter(12, "always = 1", "always = 2")).doesNotContain("Failure");
    }

    private String changeOfAFieldThatCameBackAfter(int versions) {
        return changeAfter(versions, "n = 1", "n = 2");
    }

    private String changeAfter(int versions, String before, String after) {
        String source = "class App extends Durable<Void> { long always = 1; %s static final int VERSION = %d; }";
        release(source.formatted("long n = 1;", 1), FrontDesk.Intent.DEPLOY);
        for (int version = 2; version <= versions + 2; version++) {
            finish(release(
                    source.formatted(version == versions + 1 ? "" : "long n = 1;", version), FrontDesk.Intent.UPGRADE));
        }
        Schema unmarked = schemaOf(Jars.compile(source.formatted("long n = 1;", 0)));
        bench.ask(HOST, "inheritHistory", "app", new Schema(unmarked.parts(), Signatures.NONE, false));
        return release(source.formatted("long n = 1;", 0).replace(before, after), FrontDesk.Intent.UPGRADE)
                .outcome()
                .toString();
    }

    @Test
    void namesAndResultsThatAReleaseDidNotNoteAreReadFromItsJars() {
        storeAsAReleaseDid(PAYER.formatted("long cents, long fee"), PAYER.formatted("long amount, long fee"));

        assertThat(upgrade(PAYER.formatted("long amount, long cents"))).contains("took (cents, fee)");
        assertThat(upgrade(PAYER.formatted("long amount, long fee").replace("<Long>", "<String>")))
                .contains("result was Long and is now String");
        assertThat(upgrade(PAYER.formatted("long cents, long fee"))).doesNotContain("Failure");
    }

    @Test
    void aSwapThatAReleaseAcceptedIsCrossedOnlyOnTheDeployersWord() {
        String first = PAYER.formatted("long cents, long fee");
        storeAsAReleaseDid(first, PAYER.formatted("long fee, long cents"));

        assertThat(revert(1).outcome().toString()).contains("took (fee, cents) and would take (cents, fee)");
        assertThat(upgrade(first)).contains("--vouch parameters:app.App.pay");

        DeployOptions word = DeployOptions.NONE.vouching(List.of("parameters:app.App.pay"));
        Turn vouched = bench.call(HOST, "release", "app", Jars.compile(first), FrontDesk.Intent.UPGRADE, null, word);
        assertThat(onceLoaded(bench, vouched).outcome().toString()).doesNotContain("Failure");
    }

    @Test
    void aSwapThatWasRolledBackIsStillRefusedOnceItsShardIsLost() {
        String swapped = PAYER.formatted("long fee, long cents");
        byte[] running = Jars.compile(PAYER.formatted("long cents, long fee"));
        Schema history = new Upgrade(schemaOf(running), schemaOf(Jars.compile(swapped))).merged();
        var rolledBack = new Installation(
                Jar.digest(running),
                Optional.empty(),
                List.of(),
                Optional.of(history.componentNames()),
                Optional.empty(),
                Optional.empty());
        bench.ask(HOST, "inheritProgram", "app", 1, rolledBack, running);
        bench.ask(HOST, "inheritHistory", "app", history);

        assertThat(upgrade(swapped)).contains("took (cents, fee) and would take (fee, cents)");
    }

    @Test
    void aRollbackToAVersionThatCannotRunIsRefused() {
        storeAsAReleaseDid(
                "class App extends Durable<Void> { static final List<Long> SEEN = new ArrayList<>(); void f() { SEEN.add(1L); } }",
                "class App extends Durable<Void> {}");
        assertThat(revert(1).outcome().toString()).contains("ProgramRefused", "SEEN");
    }

    private static Schema schemaOf(byte[] jar) {
        return Schema.of(jar, LoadedProgram.load(jar).durableTypes());
    }

    /** An heir takes any versions unchecked. */
    private void storeAsAReleaseDid(String... versions) {
        for (String source : versions) {
            byte[] jar = Jars.compile(source);
            Installation installed = new Installation(
                    Jar.digest(jar), Optional.empty(), List.of(), Optional.empty(), Optional.empty(), Optional.empty());
            bench.ask(HOST, "inheritProgram", "app", 1, installed, jar);
        }
        bench.ask(HOST, "inheritHistory", "app", new Schema(Schema.empty().parts(), Signatures.NONE, false));
    }

    private String upgrade(String source) {
        return release(source, FrontDesk.Intent.UPGRADE).outcome().toString();
    }

    @Test
    void aKernelNeverSwitchesToAJarThatItLacks() {
        assertThatThrownBy(() -> bench.ask(HOST, "install", "app", "digest", null, List.of(), List.of()))
                .hasMessageContaining("NoSuchProgram");
    }

    @Test
    void kernelsAreToldOfUnknownComponentsOnlyWhileSomeVersionCouldMeetThem() {
        String first = "record Bal(long free) {} class App extends Durable<Void> { Table<Long, Bal> rows = table(); }";
        release(first, FrontDesk.Intent.DEPLOY);
        assertThat(doubtful()).isNull();

        Turn upgrading = release(first.replace("long free", "long free, long pledged"), FrontDesk.Intent.UPGRADE);
        assertThat(doubtful()).isEqualTo(List.of("free", "pledged"));
        finish(upgrading);
        assertThat(doubtful()).isNull();

        finish(onceLoaded(bench, bench.call(HOST, "revertParking", "app", 1, true)));
        assertThat(doubtful()).isEqualTo(List.of("free", "pledged"));
        finish(revert(2));
        assertThat(doubtful()).isNull();

        finish(release(first, FrontDesk.Intent.UPGRADE_WITH_REMOVALS));
        assertThat(doubtful()).isEqualTo(List.of("free", "pledged"));
    }

    @Test
    void aRollbackAcrossAnAddedComponentIsRefusedUnlessItMayPark() {
        release(BALANCES.formatted(""), FrontDesk.Intent.DEPLOY);
        finish(release(BALANCES.formatted(", long held"), FrontDesk.Intent.UPGRADE));

        assertThat(revert(null).outcome().toString())
                .contains("RollbackWouldPark", "app.App.rows{}.value.held", "upgrade to that", "--park");
        assertThat(bench.ask(HOST, "listProgramsOfShard").toString()).contains("version=2");

        finish(onceLoaded(bench, bench.call(HOST, "revertParking", "app", null, true)));
        finish(revert(1));
        assertThat(bench.ask(HOST, "listProgramsOfShard").toString()).contains("version=1");
    }

    @Test
    void aRollbackAcrossARemovedComponentIsRefusedEvenIfItMayPark() {
        release(BALANCES.formatted(", long held"), FrontDesk.Intent.DEPLOY);
        finish(release(BALANCES.formatted(""), FrontDesk.Intent.UPGRADE_WITH_REMOVALS));

        Turn parking = onceLoaded(bench, bench.call(HOST, "revertParking", "app", null, true));
        for (Turn turn : List.of(revert(null), parking)) {
            assertThat(turn.outcome().toString()).contains("UpgradeRefused", "has removed", "rows{}.value.held");
        }
    }

    /** Has a new kernel fetch the program from a shard, and then give it to that shard's heir. */
    private static Bench heirOf(Bench shard) {
        Bench survivor = Bench.onClassPath();
        Bench heir = Bench.onClassPath();
        Bench.acts(shard.call(HOST, "push", "app", 1, true), Act.Send.class)
                .forEach(send -> survivor.deliver(HOST, send.message()));
        Bench.acts(survivor.call(HOST, "relistProgram", "app", 2), Act.Send.class)
                .forEach(send -> heir.deliver(HOST, send.message()));
        return heir;
    }

    /** The method, the program, and its current and staged jars, as a kernel would be told to install them. */
    private List<?> install() {
        Act.Send install = Bench.acts(bench.call(HOST, "push", "app", 1, false), Act.Send.class)
                .getFirst();
        return ((List<?>) PlainValues.of(install.message())).subList(0, 4);
    }

    /** The doubtful names in what a kernel would be told to install. */
    private Object doubtful() {
        Act.Send install = Bench.acts(bench.call(HOST, "push", "app", 1, false), Act.Send.class)
                .getFirst();
        return ((List<?>) PlainValues.of(install.message())).get(6);
    }

    /** Runs both rounds of a change that no kernel has to hear of. */
    private void finish(Turn changing) {
        finish(bench, changing);
    }

    static void finish(Bench bench, Turn changing) {
        Turn turn = changing;
        do {
            turn = bench.resume(Bench.acts(turn, Act.Await.class).getFirst());
        } while (!Bench.acts(turn, Act.Await.class).isEmpty());
    }

    /** Sends a jar and lets its loading end. Returns the turn that then releases it. */
    private Turn release(String source, FrontDesk.Intent intent) {
        return release(bench, source, intent);
    }

    private static Turn release(Bench bench, String source, FrontDesk.Intent intent) {
        return onceLoaded(bench, bench.call(HOST, "release", "app", Jars.compile(source), intent));
    }

    private Turn revert(Integer version) {
        return onceLoaded(bench, bench.call(HOST, "revert", "app", version));
    }

    static Turn onceLoaded(Bench bench, Turn loading) {
        List<Act.Await> steps = Bench.acts(loading, Act.Await.class);
        // The jar's own wait comes after those for the search of earlier versions, if there is one.
        Deque<Act.Await> search = new ArrayDeque<>(steps.subList(0, steps.size() - 3));
        while (!search.isEmpty()) {
            search.addAll(Bench.acts(bench.resume(search.remove()), Act.Await.class));
        }
        bench.settle(steps.getLast().promises()[0], Outcome.Data.NOTHING);
        Turn releasing = bench.resume(steps.get(steps.size() - 2));
        bench.resume(steps.getLast());
        return releasing;
    }
}
