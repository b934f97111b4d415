package dev.vatline.simulator.names;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.Shards;
import dev.vatline.simulator.SimulatedSalvage;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.simulator.names.Clerk.Use;
import dev.vatline.values.directory.Move;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Kernels 0 and 1 are in the east, 2 and 3 in the west, and 4 and 5 in the south. A bank opens an account, and a payer is told its name. */
class NamesAndOrderTest {
    private static final int BANK = 1;
    private static final int PAYER = 2;
    private static final int SHARD = 4;
    private static final int OTHER = 5;
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final World world = plan().start();
    private final Client client = clientOn(3);
    private final Clerk bank = make("bank", BANK);
    private final Clerk payer = make("payer", PAYER);
    private final String account = nameInShard("account-");

    @ParameterizedTest
    @EnumSource(names = "END", mode = EnumSource.Mode.EXCLUDE)
    void aRequestByNameFollowsACreationThatIsSlowOnItsWayToTheShard(Use use) {
        drop(BANK, SHARD);

        assertThat(outcomeAfterHealing(bank.open(0, account, List.of(payer), use)))
                .isEqualTo("done");
        assertThat(client.await(client.list(account, "", 10))).hasSize(use == Use.OPEN_BESIDE ? 2 : 1);
    }

    @Test
    void aPaymentFollowsACreationWhoseNameCameThroughThirdParties() {
        List<Clerk> way = List.of(make("first", OTHER), make("second", 0), payer);
        drop(BANK, SHARD);

        assertThat(outcomeAfterHealing(bank.open(0, account, way, Use.PAY))).isEqualTo("done");
    }

    @Test
    void aPaymentFollowsAClientsCreation() {
        Client opener = clientOn(BANK);
        Clerk told = opener.await(opener.lookup("payer", Clerk.class));
        drop(BANK, SHARD);

        opener.create(account, Clerk.class, Clerk.Saved.NEW);

        assertThat(outcomeAfterHealing(told.pass(account, List.of(), Use.PAY))).isEqualTo("done");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClientThatLearnsTheNameOutsideTheClusterFindsTheVat(boolean isUnordered) {
        drop(BANK, SHARD);
        bank.open(0, account, List.of(), Use.PAY);
        world.run(SECOND);

        Clerk found = isUnordered
                ? Promise.of(client.frontDesk().lookupUnordered(account)).as(Clerk.class)
                : client.lookup(account, Clerk.class);

        assertThat(outcomeAfterHealing(found.deposit())).isEqualTo("done");
    }

    @Test
    void aPaymentFollowsACreationThatWaitsLongBehindItsCreatorsOtherRequests() {
        long startNanos = world.nowNanos();

        assertThat(outcomeOf(bank.open(4_000, account, List.of(payer), Use.PAY)))
                .isEqualTo("done");
        assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isGreaterThan(SECOND);
    }

    /** The bank's requests still go by way of the kernel that made it. */
    @ParameterizedTest
    @ValueSource(ints = {PAYER, BANK})
    void aPaymentFollowsTheCreationOfAVatThatHasMoved(int payersKernel) {
        Clerk told = make("told", payersKernel);
        move("bank", OTHER);
        Clerk relay = make("relay", 0);
        client.await(bank.deposit());
        drop(OTHER, BANK);

        Promise<Void> paid = bank.open(0, account, List.of(relay, told), Use.PAY);
        world.run(Duration.ofSeconds(15));

        assertThat(outcomeAfterHealing(paid)).isEqualTo("done");
    }

    @ParameterizedTest
    @EnumSource
    void aRequestDoesNotFindItsOwnCallersLaterCreation(Use use) {
        List<Promise<Void>> results = client.await(bank.useThenOpen(account, use));

        assertThat(results).map(this::outcomeOf).containsExactly("NoSuchVat", "done");
        assertThat(client.await(client.lookup(account, Clerk.class).balance())).isOne();
    }

    @Test
    void aMovedVatsEndSparesItsOwnLaterCreation() {
        move("bank", OTHER);

        assertThat(client.await(bank.useThenOpen(account, Use.END)))
                .map(this::outcomeOf)
                .containsExactly("NoSuchVat", "done");
    }

    @Test
    void anEndOfAFreeNameSparesAVatThatAnotherKernelCreatesLater() {
        drop(OTHER, SHARD);
        drop(0, SHARD);
        Promise<?> ended = client.end(account);
        world.run(SECOND);

        assertThat(outcomeAfterHealing(bank.open(0, account, List.of(), Use.PAY)))
                .isEqualTo("done");
        assertThat(outcomeOf(ended)).isEqualTo("NoSuchVat");
        assertThat(client.await(client.list(account, "", 10))).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "an end of a free name does not wait", withExceptions = AssertionError.class)
    void oneCallersRequestsKeepTheirOrderWhileTheyWaitAndAfterwards() {
        drop(BANK, SHARD);
        bank.open(0, account, List.of(), Use.PAY);
        world.run(SECOND);
        Promise<?> before = Promise.of(client.lookup(account, Clerk.class));
        Promise<?> ended = client.end(account);
        Promise<?> after = Promise.of(client.lookup(account, Clerk.class));

        assertThat(List.of(before, ended, after))
                .map(this::outcomeAfterHealing)
                .containsExactly("done", "done", "NoSuchVat");
    }

    @Test
    void aPaymentToAPausedNameWaitsForTheResume() {
        amend(new MetadataChange.Pause(account, true));
        drop(BANK, SHARD);
        Promise<Void> paid = bank.open(0, account, List.of(payer), Use.PAY);
        world.run(SECOND);
        world.heal();
        world.run(Duration.ofSeconds(15));
        assertThat(paid.isSettled()).isFalse();

        amend(new MetadataChange.Pause(account, false));

        assertThat(outcomeOf(paid)).isEqualTo("done");
    }

    @Test
    @ExpectedToFail(value = "an end of a free name does not wait", withExceptions = AssertionError.class)
    void anEndCancelsTheCreationOfAPausedName() {
        amend(new MetadataChange.Pause(account, true));
        drop(BANK, SHARD);

        assertThat(outcomeAfterHealing(bank.open(0, account, List.of(payer), Use.END)))
                .isEqualTo("done");
    }

    @Test
    void aPaymentThatWaitsInABackupIsMadeInTheRestoredCluster(@TempDir Path folder) {
        move("bank", OTHER);
        client.await(bank.deposit());
        drop(OTHER, BANK);
        Promise<Void> paid = bank.open(0, account, List.of(payer), Use.PAY);
        world.run(SECOND);
        World restored = plan().restoring(Backups.take(world, folder)).start();
        assertThat(paid.isSettled()).isFalse();

        restored.run(Duration.ofSeconds(15));

        Client next = restored.client("west");
        assertThat(next.await(next.lookup(account, Clerk.class).balance())).isOne();
    }

    @Test
    void aPaymentFailsOnceTheKernelThatHadItsCreationIsAbandoned() {
        move("bank", OTHER);
        client.await(bank.deposit());
        drop(OTHER, BANK);
        bank.open(0, account, List.of(), Use.PAY);
        world.run(SECOND);
        Promise<Void> paid = payer.pass(account, List.of(), Use.PAY);
        world.run(SECOND);

        world.leaderOf(OTHER).destroy();
        world.run(Duration.ofSeconds(30));
        assertThat(paid.isSettled()).isFalse();
        amend(new MetadataChange.Abandon(List.of(OTHER), ""));
        new SimulatedSalvage(world, "east").start().run(false);

        assertThat(outcomeOf(paid)).isEqualTo("NoSuchVat");
        assertThat(timeOf(payer.pass(account, List.of(), Use.PAY))).isLessThan(SECOND);
    }

    /** Kernel 0 gathers the questions. */
    @ParameterizedTest
    @ValueSource(ints = {0, OTHER})
    void anAbsentKernelDelaysOnlyTheFirstMissesAndIsAskedAgainOnceItIsBack(int absent) {
        world.leaderOf(absent).crash();

        Promise<Void> first = payer.pass(account, List.of(), Use.PAY);
        assertThat(timeOf(first)).isLessThan(Duration.ofSeconds(10));
        assertThat(first.failure().orElseThrow()).hasMessageContainingAll("NoSuchVat", "does not answer");
        assertThat(timeOf(payer.pass(account, List.of(), Use.PAY))).isLessThan(SECOND);
        assertThat(timeOf(bank.open(0, account, List.of(payer), Use.PAY))).isLessThan(SECOND);

        world.nodes().get(absent).restart();
        world.run(Duration.ofSeconds(15));
        Clerk returned = make("returned", absent);
        drop(absent, SHARD);
        assertThat(outcomeAfterHealing(returned.open(0, nameInShard("next-"), List.of(payer), Use.PAY)))
                .isEqualTo("done");
    }

    /** The client is in the west, and 40 ms from the shard. */
    @Test
    void aChainOnANewVatOrOnALookupTakesOneRoundTrip() {
        Duration created =
                timeOf(client.create(account, Clerk.class, Clerk.Saved.NEW).deposit());
        Duration found = timeOf(client.lookup(account, Clerk.class).deposit());

        assertThat(List.of(created, found)).allMatch(time -> time.toMillis() < 120);
    }

    @Test
    void aThousandMissesAllFail() {
        List<Promise<Void>> payments = IntStream.range(0, 1000)
                .mapToObj(i -> client.lookup("missing-" + i % 400, Clerk.class).deposit())
                .toList();

        assertThat(payments).map(this::outcomeOf).containsOnly("NoSuchVat");
    }

    @Test
    @ExpectedToFail(value = "a miss does not wait for ever for a kernel", withExceptions = AssertionError.class)
    void aPaymentFollowsACreationWhoseKernelIsCutOffFromTheShardForAMinute() {
        drop(BANK, SHARD);
        Promise<Void> paid = bank.open(0, account, List.of(payer), Use.PAY);
        world.run(Duration.ofMinutes(1));

        assertThat(outcomeAfterHealing(paid)).isEqualTo("done");
    }

    @Test
    @ExpectedToFail(value = "only a request for a free name waits", withExceptions = AssertionError.class)
    void aPaymentFollowsTheEndOfItsNamesOldVat() {
        Client closer = clientOn(BANK);
        closer.await(closer.create(account, Clerk.class, Clerk.Saved.NEW));
        Clerk told = closer.await(closer.lookup("payer", Clerk.class));
        drop(BANK, SHARD);

        closer.end(account);

        assertThat(outcomeAfterHealing(told.pass(account, List.of(), Use.PAY))).isEqualTo("NoSuchVat");
    }

    @Test
    void aCreationFollowsAnotherCallersEndOfItsFreeName() {
        Client closer = clientOn(BANK);
        Clerk told = closer.await(closer.lookup("payer", Clerk.class));
        drop(BANK, SHARD);

        closer.end(account);
        var _ = outcomeAfterHealing(told.open(0, account, List.of(), Use.PAY));
        world.run(Duration.ofSeconds(15));

        assertThat(client.await(client.list(account, "", 10))).hasSize(1);
    }

    /** The bank's clock is behind the others, or ahead. */
    @ParameterizedTest
    @ValueSource(ints = {-200, 0, 200})
    void anEndSparesAVatThatIsMadeThroughThirdPartiesWhateverTheClocksSay(int errorMillis) {
        List<Clerk> way = List.of(make("first", OTHER), make("second", 0), payer);
        world.leaderOf(BANK).setClockError(Duration.ofMillis(errorMillis));
        world.run(Duration.ofSeconds(15));
        drop(BANK, SHARD);

        assertSpared(client.await(bank.endThenReopen(0, account, way)));
    }

    @Test
    void anEndThatWaitsBehindItsCallersOtherRequestsSparesALaterVat() {
        assertSpared(client.await(bank.endThenReopen(4_000, account, List.of(payer))));
    }

    @Test
    void aMovedVatsEndSparesALaterVatThatHasMovedToo() {
        move("bank", OTHER);
        client.await(bank.deposit());
        drop(BANK, SHARD);
        List<Promise<Void>> results = client.await(bank.endThenReopen(0, account, List.of(payer)));
        client.await(results.getLast());
        client.await(client.frontDesk().move(Move.to(account, 3, Move.Authority.FORCED)));

        assertSpared(results);
    }

    @Test
    void anEndDoesNotCancelALaterCreationThatWaitsInAPause() {
        amend(new MetadataChange.Pause(account, true));
        drop(BANK, SHARD);
        List<Promise<Void>> results = client.await(bank.endThenReopen(0, account, List.of(payer)));
        world.run(SECOND);
        world.heal();
        world.run(Duration.ofSeconds(15));
        amend(new MetadataChange.Pause(account, false));

        assertSpared(results);
    }

    @Test
    void anEndSparesALaterVatThoughEachKernelOnTheWayRestarts() {
        Clerk relay = make("relay", OTHER);
        drop(BANK, SHARD);
        drop(OTHER, PAYER);
        List<Promise<Void>> results = client.await(bank.endThenReopen(0, account, List.of(relay, payer)));
        world.run(SECOND);
        for (int kernel : List.of(OTHER, PAYER)) {
            world.nodes().get(kernel).crash();
            world.nodes().get(kernel).restart();
        }
        world.heal();
        drop(BANK, SHARD);
        world.run(Duration.ofSeconds(15));

        assertSpared(results);
    }

    @Test
    void anEndThatWaitsInABackupSparesALaterVatInTheRestoredCluster(@TempDir Path folder) {
        drop(BANK, SHARD);
        client.await(
                client.await(bank.endThenReopen(0, account, List.of(payer))).getLast());
        World restored = plan().restoring(Backups.take(world, folder)).start();

        restored.run(Duration.ofSeconds(15));

        Client next = restored.client("west");
        assertThat(next.await(next.lookup(account, Clerk.class).balance())).isOne();
        next.await(next.end(account));
    }

    /** The end reaches its host only after the shard has been given up, and so goes to the heir. */
    @Test
    void anEndThatWaitsThroughTheLossOfItsShardSparesALaterVat() {
        move("bank", OTHER);
        client.await(bank.deposit());
        drop(OTHER, BANK);
        List<Promise<Void>> results = client.await(bank.endThenReopen(0, account, List.of(payer)));
        client.await(results.getLast());
        client.await(client.frontDesk().move(Move.to(account, 3, Move.Authority.FORCED)));
        world.leaderOf(SHARD).destroy();
        world.run(Duration.ofSeconds(30));
        amend(new MetadataChange.Abandon(List.of(SHARD), ""));
        world.heal();

        new SimulatedSalvage(world, "east").start().run(false);

        assertSpared(results);
    }

    /** The creator's kernel hears nothing of the end. */
    @ParameterizedTest
    @ValueSource(ints = {4, 10})
    void anEndThatWaitsInACutSparesAVatThatIsCreatedSecondsLater(int seconds) {
        assertThat(outcomeOfAnEndBeforeAnUnrelatedCreation(Duration.ofSeconds(seconds)))
                .isEqualTo("EndOvertaken");
        assertThat(client.await(client.lookup(account, Clerk.class).balance())).isOne();
    }

    @Test
    @ExpectedToFail(value = "the time orders only what is seconds apart", withExceptions = AssertionError.class)
    void anEndThatWaitsInACutSparesAVatThatIsCreatedASecondLater() {
        assertThat(outcomeOfAnEndBeforeAnUnrelatedCreation(SECOND)).isEqualTo("EndOvertaken");
    }

    @Test
    void anOvertakenEndDoesNotTakeTheAnswerOfTheEndThatCancelsAPausedCreation() {
        amend(new MetadataChange.Pause(account, true));
        drop(BANK, SHARD);
        Promise<Void> overtaken =
                client.await(bank.endThenReopen(0, account, List.of(payer))).getFirst();
        world.run(SECOND);
        world.heal();
        world.run(Duration.ofSeconds(15));

        assertThat(List.of(overtaken, client.end(account)))
                .map(this::outcomeOf)
                .containsExactly("EndOvertaken", "done");
    }

    @Test
    void anEndThatCancelsAPausedCreationSucceedsAndSparesTheNextOne() {
        amend(new MetadataChange.Pause(account, true));
        Clerk first = client.create(account, Clerk.class, Clerk.Saved.NEW);
        world.run(SECOND);
        drop(BANK, SHARD);
        List<Promise<Void>> results = client.await(bank.endThenReopen(0, account, List.of(payer)));
        world.run(SECOND);
        world.heal();
        world.run(Duration.ofSeconds(15));
        amend(new MetadataChange.Pause(account, false));

        assertThat(outcomeOf(Promise.of(first))).isEqualTo("VatEnded");
        assertThat(results).map(this::outcomeOf).containsExactly("done", "done");
        assertThat(client.await(client.lookup(account, Clerk.class).balance())).isOne();
    }

    @Test
    void anEndThatWaitsForItsClientsKernelSparesAVatThatIsCreatedSecondsLater() {
        Client closer = clientOn(BANK);
        closer.await(closer.lookup("bank", Clerk.class));
        world.nodes().get(BANK).crash();
        Promise<?> ended = closer.end(account);
        world.run(Duration.ofSeconds(10));
        client.await(client.create(account, Clerk.class, Clerk.Saved.NEW.onKernel(PAYER))
                .deposit());

        world.nodes().get(BANK).restart();

        assertThat(outcomeOf(ended)).isEqualTo("EndOvertaken");
    }

    /** Each client hears of the other's work only outside the cluster, and then through it. */
    @Test
    void anEndThatFollowsAnotherCallersCreationIsNeverRefused() {
        Client other = clientOn(BANK);
        for (int round = 0; round < 5; round++) {
            other.await(other.create(account, Clerk.class, Clerk.Saved.NEW));
            client.await(client.end(account));
            client.await(client.create(account, Clerk.class, Clerk.Saved.NEW));
            other.await(other.end(account));
        }
        world.leaderOf(BANK).setClockError(Duration.ofMillis(400));
        world.run(Duration.ofSeconds(15));
        for (int round = 0; round < 5; round++) {
            client.await(bank.open(0, account, List.of(), Use.END));
            client.await(bank.open(0, account, List.of(), Use.PAY));
            client.await(payer.pass(account, List.of(), Use.END));
        }
    }

    @Test
    @ExpectedToFail(value = "a list cannot tell that it lacks a name", withExceptions = AssertionError.class)
    void aListFollowsAnotherCallersCreation() {
        drop(BANK, SHARD);
        bank.open(0, account, List.of(), Use.PAY);
        world.run(SECOND);
        var listed = client.list(account, "", 10);

        outcomeAfterHealing(listed);

        assertThat(listed.get()).hasSize(1);
    }

    private String outcomeOfAnEndBeforeAnUnrelatedCreation(Duration between) {
        Client closer = clientOn(BANK);
        closer.await(closer.lookup("bank", Clerk.class));
        IntStream.of(0, PAYER, 3, SHARD, OTHER).forEach(kernel -> drop(BANK, kernel));
        Promise<?> ended = closer.end(account);
        world.run(between);
        client.await(client.create(account, Clerk.class, Clerk.Saved.NEW.onKernel(PAYER))
                .deposit());
        return outcomeAfterHealing(ended);
    }

    /** Takes the results of an end and of the creation that has passed it. */
    private void assertSpared(List<Promise<Void>> results) {
        assertThat(outcomeOf(results.getLast())).isEqualTo("done");
        assertThat(outcomeAfterHealing(results.getFirst())).isEqualTo("EndOvertaken");
        assertThat(client.await(client.lookup(account, Clerk.class).balance())).isOne();
        assertThat(outcomeOf(payer.pass(account, List.of(), Use.END))).isEqualTo("done");
    }

    private static Plan plan() {
        return World.plan()
                .nodesPerRegion(2)
                .replicas(1)
                .tuning(Tuning.DEFAULT.withBalancing(false))
                .turnTimes(_ -> Duration.ofNanos(200_000));
    }

    private Client clientOn(int kernel) {
        return world.clientProcess(
                        "client-" + kernel, world.map().kernel(kernel).region(), options -> options.onKernel(kernel))
                .client();
    }

    private Clerk make(String name, int kernel) {
        return client.await(client.create(name, Clerk.class, Clerk.Saved.NEW.onKernel(kernel)));
    }

    private String nameInShard(String prefix) {
        return IntStream.range(0, 1000)
                .mapToObj(number -> prefix + number)
                .filter(name -> Shards.numberOf(name, world) == SHARD)
                .findFirst()
                .orElseThrow();
    }

    private void move(String name, int kernel) {
        client.await(client.frontDesk().move(Move.to(name, kernel, Move.Authority.FORCED)));
        world.settle();
    }

    private void amend(MetadataChange change) {
        world.await(world.operator("east").ask(new AdminRequest.Amend(change))).expect(AdminReply.Done.class);
        world.run(SECOND);
    }

    private void drop(int from, int to) {
        world.network().drop(world.leaderOf(from).host(), world.leaderOf(to).host());
    }

    private String outcomeAfterHealing(Promise<?> result) {
        world.run(SECOND);
        world.heal();
        return outcomeOf(result);
    }

    private String outcomeOf(Promise<?> result) {
        world.runUntil(result::isSettled);
        return result.failure().map(Failure::type).orElse("done");
    }

    private Duration timeOf(Promise<?> result) {
        long startNanos = world.nowNanos();
        world.runUntil(result::isSettled);
        return Duration.ofNanos(world.nowNanos() - startNanos);
    }
}
