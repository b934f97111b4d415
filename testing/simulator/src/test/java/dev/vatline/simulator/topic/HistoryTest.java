package dev.vatline.simulator.topic;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Cursor;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Recorded;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.TokenKey;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Role;
import dev.vatline.runtime.program.Jar;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.simulator.programs.SourceJars;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.topic.Story;
import dev.vatline.values.topic.Story.Ending;
import dev.vatline.values.topic.Story.Turn;
import dev.vatline.wire.TopicEntry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
    record Order(String id, long cents, String memo) {}

    interface Fund extends Remote {
        Promise<Long> fund(long cents);
    }

    interface Bank extends Remote {
        @Recorded(key = "id")
        Promise<String> pay(Order order, Bank payee);

        Promise<Long> credit(long cents);

        @Recorded
        void tick();
    }

    interface BankSteps {
        Promise<String> settle(Promise<Long> credited);

        void tick();
    }

    static final class Branch extends Durable<BankSteps> implements Bank, BankSteps {
        private int ticks;

        @Override
        public Promise<String> pay(Order order, Bank payee) {
            Promise<Long> credited = payee.credit(order.cents());
            return after(credited).settle(credited);
        }

        @Override
        public Promise<Long> credit(long cents) {
            if (cents > 100) {
                throw new Refusal("too much");
            }
            return Promise.of(cents);
        }

        @Override
        public Promise<String> settle(Promise<Long> credited) {
            return Promise.of(credited.succeeded() ? "settled" : "refunded");
        }

        @Override
        public void tick() {
            if (++ticks < 1100) {
                later().tick();
            }
        }
    }

    private final World world = World.plan().regions("east").start();
    private final Client client = world.client("east");
    private final Bank oslo =
            client.create("oslo", Bank.class, Blueprint.of(Branch.class).onKernel(1));
    private final Bank rome =
            client.create("rome", Bank.class, Blueprint.of(Branch.class).onKernel(2));

    @TempDir
    Path folder;

    @Test
    void aStoryHasEveryTurnInAnyVatAndNoOther() {
        world.carryCallers();
        client.await(client.once("k1", () -> oslo.pay(new Order("p1", 500, ""), rome)));
        client.await(rome.credit(1));
        pay("p10", "");

        assertThat(story("p1"))
                .extracting(Turn::vat, Turn::method, Turn::ending, Turn::isDirect)
                .containsExactly(
                        tuple("oslo", "pay", Ending.WENT_ON, true),
                        tuple("rome", "credit", Ending.FAILED, false),
                        tuple("oslo", "settle", Ending.RETURNED, true));
        assertThat(story("p1")).extracting(Turn::holder, Turn::requestKey).containsOnly(tuple("admin", "k1"));
        assertThat(story("p1").getFirst().arguments().getFirst())
                .isEqualTo(Map.of("id", "p1", "cents", 500L, "memo", ""));
        assertThat(story("p1").subList(1, 3)).extracting(Turn::result).containsExactly("Refusal: too much", "refunded");
    }

    @Test
    void aStoryOutlivesItsVatsAndARestoreUntilItsRetentionEnds() {
        amend(world, new MetadataChange.Retain(40));
        pay("p1", "");
        client.await(client.end("oslo"));
        World restored = World.plan()
                .seed(2)
                .regions("east")
                .restoring(Backups.take(world, folder))
                .start();
        Client reader = restored.client("east");

        restored.skip(Duration.ofDays(39));
        assertThat(story(restored, reader, "p1")).hasSize(3);
        restored.skip(Duration.ofDays(2));
        assertThat(story(restored, reader, "p1")).isEmpty();
    }

    @Test
    void aLoopIsRecordedUnderItsVatsNameForAThousandTurns() {
        oslo.tick();

        assertThat(story("oslo")).hasSize(1001).allMatch(turn -> turn.holder() == null);
    }

    @Test
    void largeArgumentsAreLeftOut() {
        pay("p1", "x".repeat(2_000_000));

        assertThat(story("p1").getFirst())
                .extracting(Turn::method, Turn::arguments)
                .containsExactly("pay", null);
    }

    @Test
    void eachTurnHasTheVersionThatRanIt() {
        List<String> digests = new ArrayList<>();
        for (Intent intent : List.of(Intent.DEPLOY, Intent.UPGRADE)) {
            digests.add(Jar.digest(
                    deploy(client, intent, "@Recorded", "", intent == Intent.DEPLOY ? "cents" : "2 * cents")));
            client.await(client.getOrCreate(
                            "mint", Fund.class, Blueprint.of("app.Vat").fromProgram("app"))
                    .fund(5));
        }

        assertThat(story("mint"))
                .extracting(Turn::holder, Turn::result, Turn::version)
                .containsExactly(tuple("admin", 5L, digests.getFirst()), tuple("admin", 10L, digests.getLast()));
    }

    @Test
    void aMarkThatWouldRecordNothingIsRefused() {
        assertThatThrownBy(() -> deploy(client, Intent.DEPLOY, "", "@Recorded", "cents"))
                .hasMessageContaining("move that to the method of its interface");
        assertThatThrownBy(() -> deploy(client, Intent.DEPLOY, "@Recorded(key = \"id\")", "", "cents"))
                .hasMessageContaining("the key of @Recorded");
    }

    @Test
    void onlyItsOwnRoleReadsAHistory() {
        pay("p1", "a secret memo");

        assertThat(story(world, holder(Role.HISTORY), "p1")).hasSize(3);
        for (Role role : List.of(Role.OBSERVE, Role.OPERATE, Role.DEPLOY)) {
            assertThatThrownBy(() -> story(world, holder(role), "p1")).hasMessageContaining("may not read histories");
        }
    }

    @Test
    void noDiagnosisShowsARecordedTurnInItsVatOrInTheIndex() {
        var _ = oslo.pay(new Order("p1", 5, "a secret memo"), rome);

        world.runUntil(() -> hasSecretRow(1));
        assertThat(shownRows()).noneMatch(row -> row.contains("secret"));
        assertThat(story("p1")).hasSize(3);
        assertThat(shownRows()).isNotEmpty().noneMatch(row -> row.contains("secret"));
    }

    @Test
    void historyWaitsForTheRaise() {
        World old = World.plan().regions("east").clusterVersion(Versions.V5).start();

        assertThatThrownBy(() -> deploy(old.client("east"), Intent.DEPLOY, "@Recorded", "", "cents"))
                .hasMessageContaining("cluster version 6");
        assertThat(amend(old, issue(Role.HISTORY)).reason()).contains("cluster version 6");
        assertThat(amend(old, new MetadataChange.Retain(1)).reason()).contains("cluster version 6");
    }

    private boolean hasSecretRow(int kernel) {
        return world.allRows(kernel).stream()
                .anyMatch(row -> row.key()[0] == Space.OBJECT_ROWS.code()
                        && new String(row.value(), ISO_8859_1).contains("secret"));
    }

    private List<String> shownRows() {
        return world.kernelIds().stream()
                .flatMap(
                        kernel -> world
                                .kernel(kernel)
                                .examine(Query.of(Range.all(Space.OBJECT_ROWS)).withValues(1 << 20))
                                .facts()
                                .stream())
                .map(fact -> new String(((Fact.Saved) fact).value().bytes(), ISO_8859_1))
                .toList();
    }

    private void pay(String id, String memo) {
        client.await(oslo.pay(new Order(id, 5, memo), rome));
    }

    private byte[] deploy(Client deployer, Intent intent, String onInterface, String onClass, String result) {
        String source = """
            package app; import dev.vatline.api.*;
            interface Fund extends Remote { %s Promise<Long> fund(long cents); }
            class Vat extends Durable<Void> implements Fund { %s public Promise<Long> fund(long cents) { return Promise.of(%s); } }""".formatted(onInterface, onClass, result);
        byte[] jar = SourceJars.compile(source, folder);
        deployer.await(deployer.frontDesk().deploy("app", jar, intent, Optional.empty()));
        return jar;
    }

    private List<Turn> story(String key) {
        return story(world, client, key);
    }

    private static List<Turn> story(World world, Client reader, String key) {
        world.settle();
        List<Story> pages = new ArrayList<>();
        Optional<Cursor> rest = Optional.empty();
        do {
            Story page = reader.await(reader.frontDesk().history(key, rest));
            pages.add(page);
            rest = page.rest();
        } while (rest.isPresent());
        assertThat(pages.stream()
                        .flatMap(page -> page.entries().list().stream())
                        .map(TopicEntry::timeMillis))
                .isSorted();
        return Story.turnsOf(pages);
    }

    private Client holder(Role role) {
        amend(world, issue(role));
        return world.clientProcess(
                        role.toString(),
                        "east",
                        usual -> ClientOptions.of(usual.addresses(), null, TokenKey.PREFIX + role))
                .client();
    }

    private static MetadataChange issue(Role role) {
        Grant grant = new Grant(role.toString(), List.of(role), Grant.ALL, Grant.ALL);
        return new MetadataChange.Issue(new Token(grant.holder(), Tokens.digest(TokenKey.PREFIX + role), grant));
    }

    private static AdminReply amend(World world, MetadataChange change) {
        AdminReply reply = world.await(world.operator("east").ask(new AdminRequest.Amend(change)));
        world.run(Duration.ofSeconds(1));
        return reply;
    }
}
