package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.kernel.examine.Query;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Administration;
import dev.vatline.node.diagnosis.HostRows;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.migration.RaiseConditions;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk.Intent;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The raise to version 6 waits for what earlier upgrades have left open. A vouch at an upgrade stands for a release that asked for none. */
class RaiseConditionsTest {
    private static final String SET_BY_CONSTRUCTOR = "long limit; Vat(long given) { limit = given; } record None() {}";
    private static final String MIGRATION = "@Migration(from = %1$d) void from%1$d(None old) { %2$s }";
    private static final String MONEY = """
            Money sum; record Old(long amount) {}
            record Money(long %s) { @Migration(from = 1) static Money of(Old old) { return new Money(old.amount() * 100); } %s }""";

    private final World world =
            World.plan().regions("east").clusterVersion(Versions.V5).start();
    private final Client client = world.client("east");

    @TempDir
    Path builds;

    @Test
    void soundUpgradesLeaveNothingToAnswer() {
        release("record Pay(long cents) {} Pay last;", Intent.DEPLOY);
        release("record Pay(long cents, long fee) {} Pay last; long limit = 5;", Intent.UPGRADE);

        assertThat(conditions().describe()).isEmpty();
        assertRaisedWith();
    }

    @Test
    void aProgramThatMakesARangeIsNamedAndHoldsNothingUp() {
        release("java.util.SortedMap<Long, Long> recent; void trim() { recent = recent.tailMap(5L); }", Intent.DEPLOY);

        assertThat(conditions().describe()).singleElement().asString().contains("books makes ranges", "tailMap");
        assertRaisedWith();
    }

    @Test
    void aFieldThatMayBeUnsetHoldsTheRaiseUntilAMigrationSetsIt() {
        release("", Intent.DEPLOY);
        release(SET_BY_CONSTRUCTOR + MIGRATION.formatted(1, ""), Intent.UPGRADE, "empty:app.Vat.limit");
        assertHeldBy("app.Vat.limit", "empty:books");

        release(
                SET_BY_CONSTRUCTOR + MIGRATION.formatted(1, "limit = 5;")
                        + " record Had(long limit) {} @Migration(from = 2) void mend(Had old) { limit = Math.max(old.limit(), 5); }",
                Intent.UPGRADE);
        assertRaisedWith();
    }

    @Test
    void aFieldThatADroppedVersionLackedHoldsTheRaise() {
        release("", Intent.DEPLOY);
        String filled = SET_BY_CONSTRUCTOR + MIGRATION.formatted(1, "");
        release(filled, Intent.UPGRADE, "empty:app.Vat.limit");
        release(filled + " int other;", Intent.UPGRADE);
        client.await(client.frontDesk().prune("books", 1));

        assertHeldBy("app.Vat.limit", "empty:books");
        assertRaisedWith("empty:books");
    }

    @Test
    void aTrustedProgramThatWasUpgradedNeedsAVouch() {
        release("", Intent.DEPLOY, DeployOptions.NONE.trusted(true));
        assertThat(conditions().describe()).isEmpty();
        release("int other;", Intent.UPGRADE, DeployOptions.NONE.trusted(true));

        assertHeldBy("trusted version", "empty:books");
        assertRaisedWith("empty:books");
    }

    @Test
    void aRemovedComponentNeedsAVouch() {
        release("record Pay(long cents, long fee) {} Pay last;", Intent.DEPLOY);
        release("record Pay(long cents) {} Pay last;", Intent.UPGRADE_WITH_REMOVALS);

        assertHeldBy("app.Vat.last.fee", "removed:books");
        assertThat(conditions().unanswered(List.of("removed:other", "empty:books")))
                .hasSize(1);
        assertRaisedWith("removed:books");
    }

    /** A promise may hold either of the first two forms, and the web is shown both under that name. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNameThatChangedItsMeaningNeedsAVouchThoughAFormRenamesIt(boolean areOldVersionsDropped) {
        release("Money sum; record Money(long amount) {}", Intent.DEPLOY);
        release(MONEY.formatted("amount", ""), Intent.UPGRADE, "record:app.Vat.sum", "record:app.Vat.sum.amount");
        assertHeldBy("app.Vat.sum.amount", "names:books");

        String renamed = MONEY.formatted(
                "cents", "@Migration(from = 2) static Money ofCents(Old old) { return new Money(old.amount()); }");
        release(renamed, Intent.UPGRADE);
        if (areOldVersionsDropped) {
            dropVersionsBefore(renamed);
        }
        assertHeldBy(".amount", "names:books");
        assertRaisedWith("names:books");
    }

    @Test
    void aNameThatEveryFormPassesOnNeedsNoVouchThoughVersionsAreDropped() {
        String pay = "Pay last; record Old(String id) {} record Pay(String id, long %s) { %s }";
        String from = "@Migration(from = %1$d) static Pay of%1$d(Old old) { return new Pay(old.id(), 1); }";
        release("Pay last; record Pay(String id) {}", Intent.DEPLOY);
        release(pay.formatted("euros", from.formatted(1)), Intent.UPGRADE);
        String third =
                pay.formatted("cents", from.formatted(1) + from.formatted(2).replace("Old", "Mid"))
                        + " record Mid(String id, long euros) {}";
        release(third, Intent.UPGRADE);
        dropVersionsBefore(third);

        assertRaisedWith();
    }

    private void dropVersionsBefore(String members) {
        release(members + " int other;", Intent.UPGRADE);
        client.await(client.frontDesk().prune("books", 1));
    }

    @Test
    void aKernelThatHasNoHistoryOfAProgramStopsInstalling() {
        String till = " interface Open extends Remote {} static class Till extends Durable<Void> implements Open {}";
        release("record Pay(long cents, long fee) {} Pay last;" + till, Intent.DEPLOY);
        client.await(
                client.create("till", Remote.class, Blueprint.of("app.Vat$Till").fromProgram("books")));
        release("record Pay(long cents) {} Pay last;" + till, Intent.UPGRADE_WITH_REMOVALS);
        assertThat(conditions().stopsInstalling()).isFalse();

        // Releases before 0.4.0 left that table empty.
        AdminClient operator = world.operator("east");
        Administration older = (request, patience) -> operator.ask(
                request instanceof AdminRequest.Examine(int kernel, Query query)
                                && query.ranges().stream()
                                        .anyMatch(range -> Arrays.equals(
                                                range.from(),
                                                HostRows.rangeOf(kernel, "histories")
                                                        .from()))
                        ? new AdminRequest.Examine(kernel, query.over(List.of(HostRows.rangeOf(kernel, "none"))))
                        : request,
                patience);
        var found = new RaiseConditions(new Probe(older, world::await, (_, _) -> {}), Versions.V5);

        assertThat(found.describe()).anyMatch(text -> text.contains("no history of the program books"));
        assertThat(found.stopsInstalling()).isTrue();
    }

    @Test
    void aTrustedProgramsFormsAreJudgedByTheirNamesAlone() {
        DeployOptions trusted = DeployOptions.NONE.trusted(true);
        release("Money sum; record Money(long amount) {}", Intent.DEPLOY, trusted);
        release(
                MONEY.formatted("amount", ""),
                Intent.UPGRADE,
                trusted.vouching(List.of("record:app.Vat.sum", "record:app.Vat.sum.amount")));

        assertThat(conditions().unanswered(List.of("empty:books")))
                .singleElement()
                .asString()
                .contains("app.Vat.sum#2.amount", "--vouch names:books");
    }

    @Test
    void aKernelThatDoesNotAnswerHoldsTheRaise() {
        world.nodes().subList(1, 3).forEach(node -> node.crash());

        assertThat(conditions().unanswered(List.of()))
                .singleElement()
                .asString()
                .contains("do not answer");
        assertThat(conditions().stopsInstalling()).isTrue();
    }

    @Test
    void aRaiseFromTheLastReleasesCommandIsRefused() {
        assertThat(amend(new MetadataChange.Raise(Versions.V6, Optional.empty(), Optional.empty()))
                        .reason())
                .contains("only the new release's `vatline cluster-version`");
    }

    @Test
    void aRollbackCannotParkBeforeTheRaise() {
        release("record Pay(long cents) {} Pay last;", Intent.DEPLOY);
        release("record Pay(long cents, long fee) {} Pay last;", Intent.UPGRADE);

        assertThatThrownBy(() -> world.rollBack("books"))
                .hasMessageContaining("--park, once the cluster is at version 6");
        assertThatThrownBy(() -> world.rollBackParking("books")).hasMessageContaining("needs cluster version 6");
        assertRaisedWith();
        assertThat(world.rollBackParking("books").version()).isEqualTo(1);
    }

    private void assertHeldBy(String subject, String vouch) {
        assertThatThrownBy(() -> conditions().meet(Versions.V6, List.of()))
                .hasMessageContainingAll("program books", subject, "--vouch " + vouch);
    }

    private void assertRaisedWith(String... vouches) {
        assertThat(amend(conditions().meet(Versions.V6, List.of(vouches)))).isEqualTo(new AdminReply.Done());
        world.settle();
        assertThat(world.kernel(0).version()).isEqualTo(Versions.V6);
    }

    private RaiseConditions conditions() {
        return new RaiseConditions(new Probe(world.operator("east"), world::await, (_, _) -> {}), Versions.V5);
    }

    private AdminReply amend(MetadataChange amendment) {
        return world.await(world.operator("east").ask(new AdminRequest.Amend(amendment)));
    }

    private void release(String members, Intent intent, String... vouches) {
        release(members, intent, DeployOptions.NONE.vouching(List.of(vouches)));
    }

    private void release(String members, Intent intent, DeployOptions options) {
        String source =
                "package app; import dev.vatline.api.*; import java.util.*; class Vat extends Durable<Void> { %s }"
                        .formatted(members);
        client.await(client.frontDesk()
                .deployWith("books", SourceJars.compile(source, builds), intent, Optional.empty(), options));
    }
}
