package dev.vatline.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deadline;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.backup.Backup;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.backup.StoppedCopy;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import dev.vatline.values.directory.Move;
import dev.vatline.values.service.ServicePolicy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

@Tag("long")
class ExportTest {
    private static final int PURSES = 6;
    private static final String SAVED = "SELECT sum(value) FROM rows WHERE table_name = 'cents' AND key = 'EUR'";
    private static final String MOVING = """
            SELECT coalesce(sum(arguments ->> 0), 0)
            FROM (SELECT method, arguments FROM calls UNION ALL SELECT method, arguments FROM steps)
            WHERE method IN ('deposit', 'send', 'exchange', '<init>')""";

    /** Money is in a row, then in a step, then in a call. */
    public interface Purse extends Remote {
        Promise<Void> pay(long cents, Purse payee, String note);

        Promise<Void> deposit(long cents, String note);

        Purse find(Purse other);

        void payOut(long cents);

        void payOutInTime(long cents);

        void endow(long cents);
    }

    /** Its steps. */
    public interface PurseSteps {
        Promise<Void> send(long cents, Purse payee, String note);
    }

    record Line(String note, long number) {}

    /** Starts with a million cents. */
    public static final class SavedPurse extends Durable<PurseSteps> implements Purse, PurseSteps {
        private final Table<String, Long> cents = table();
        private final Table<Line, byte[]> lines = table();
        private String lastNote = "";

        public SavedPurse() {
            cents.put("EUR", 1_000_000L);
            lines.put(new Line("it's \"é\"", -7), new byte[] {1});
        }

        @Override
        public Promise<Void> pay(long amount, Purse payee, String note) {
            cents.update("EUR", 0L, held -> held - amount);
            return after(Duration.ofMillis(20)).send(amount, payee, note);
        }

        @Override
        public Promise<Void> send(long amount, Purse payee, String note) {
            return payee.find(payee).deposit(amount, note);
        }

        @Override
        public Promise<Void> deposit(long amount, String note) {
            cents.update("EUR", 0L, held -> held + amount);
            lastNote = note.length() > lastNote.length() ? note : lastNote;
            return Promise.done();
        }

        @Override
        public Purse find(Purse other) {
            return other;
        }

        @Override
        public void payOut(long amount) {
            cents.update("EUR", 0L, held -> held - amount);
            var _ = directory()
                    .service("bank", Exchange.class, "lane " + amount % 3)
                    .exchange(amount, this);
        }

        @Override
        public void payOutInTime(long amount) {
            var _ = Deadline.at(now().plus(Duration.ofDays(1)), () -> {
                payOut(amount);
                return true;
            });
        }

        @Override
        public void endow(long amount) {
            cents.update("EUR", 0L, held -> held - amount);
            Blueprint fund = Blueprint.of(Fund.class, amount);
            var _ = directory()
                    .create("fund " + uniqueId(), Remote.class, amount % 2 == 0 ? fund : fund.beside(vatName()));
        }
    }

    /** A service has a method of this name for its own use too. */
    public interface Exchange extends Remote {
        Promise<Void> exchange(long cents, Purse payer);
    }

    /** Gets its money through its constructor. */
    public static final class Fund extends Durable<Void> implements Remote {
        private final Table<String, Long> cents = table();

        public Fund(long amount) {
            cents.put("EUR", amount);
        }
    }

    /** Refuses all money. */
    public interface Till extends Remote {
        Promise<Void> take(long cents);

        void jam();
    }

    /** Its step. */
    public interface TillSteps {
        void jammed();
    }

    /** Its step has a bug, so it is parked. */
    public static final class ShutTill extends Durable<TillSteps> implements Till, TillSteps {
        @Override
        public Promise<Void> take(long cents) {
            throw new Refusal("shut");
        }

        @Override
        public void jam() {
            later().jammed();
        }

        @Override
        public void jammed() {
            throw new IllegalStateException("a bug");
        }
    }

    /** Has maps whose keys an export uses too. */
    public static final class Mimic extends Durable<Void> implements Remote {
        private final Table<Long, Map<String, String>> maps = table();

        public Mimic() {
            List<String> keys = List.of("$reference", "@form", "$data", "plain");
            keys.forEach(key -> maps.put((long) keys.indexOf(key), Map.of(key, "x")));
        }
    }

    /** Its step fails, and is kept for a retry. */
    public static final class Payer extends Durable<PurseSteps> implements Remote, PurseSteps {
        public Payer(Purse payee) {
            var _ = later().send(500, payee, "rent");
        }

        @Override
        public Promise<Void> send(long cents, Purse payee, String note) {
            throw new IllegalStateException("a bug");
        }
    }

    @TempDir
    Path folder;

    /** {@code -Dseeds=N} runs more. */
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theMoneyAddsUpAmongPaymentsAndMoves(long seed) throws Exception {
        World world = World.plan().seed(seed).regions("east", "west").start();
        Client client = world.client("east");
        List<Purse> purses = open(world, client);
        keepPaying(world, purses);
        for (int mover = 0; mover < 3; mover++) {
            keepMoving(world, client);
        }
        List<Long> moving = new ArrayList<>();
        for (int cut = 0; cut < 10; cut++) {
            world.run(Duration.ofMillis(world.random().nextInt(200)));
            Path file = folder.resolve(cut + ".db");
            export(backUp(world, "backup-" + cut), file);
            moving.add(Long.parseLong(ask(file, MOVING)));
            assertThat(Long.parseLong(ask(file, SAVED)) + moving.getLast()).isEqualTo(PURSES * 1_000_000L);
            assertThat(ask(file, "SELECT count(*) FROM vats")).isEqualTo("" + PURSES);
        }
        assertThat(moving).hasSize(10).anyMatch(cents -> cents > 0);
    }

    @Test
    void keysAndFieldsArePlainAndNothingIsReplacedOrLeftHalfDone() throws Exception {
        World world = World.plan().regions("east").start();
        open(world, world.client("east"));
        Path backup = backUp(world, "backup");
        Path file = folder.resolve("odd ?name#.db");
        export(backup, file);

        assertThat(ask(
                        file,
                        "SELECT key ->> 0 FROM rows WHERE vat = 'purse 1' AND table_name = 'lines' AND key ->> 1 = -7"))
                .isEqualTo("it's \"é\"");
        assertThat(ask(file, "SELECT class || fields FROM objects WHERE vat = 'purse 1'"))
                .isEqualTo(SavedPurse.class.getName() + "{\"lastNote\":\"\"}");
        assertThatThrownBy(() -> export(backup, file)).hasMessageContaining("replaces nothing");
        Files.writeString(backup.resolve("kernel-2"), "cut short");
        assertThatThrownBy(() -> export(backup, folder.resolve("other.db"))).hasMessageContaining("incomplete");
        assertThat(folder.toFile().list()).containsExactlyInAnyOrder("backup", "odd ?name#.db");
    }

    @Test
    void aRecordsFormAndADeployedProgramsKeysAreShown() throws Exception {
        Path classes = Files.createDirectories(folder.resolve("program/app"));
        Files.writeString(classes.resolve("Journal.java"), """
                package app; import dev.vatline.api.*;
                record Amount(long units) { @Migration(from = 1) static Amount of(long cents) { return new Amount(cents * 10); } }
                record Moment(long nanos, String note) {}
                interface Book extends Remote {}
                public class Journal extends Durable<Void> implements Book {
                  Table<Moment, Amount> amounts = table();
                  public Journal() { amounts.put(new Moment(1798761600000000000L, "a\\1b"), new Amount(100)); } }""");
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-proc:none",
                                classes.resolve("Journal.java").toString()))
                .isZero();
        World world = World.plan().regions("east").start();
        world.deploy("app", classes.getParent());
        Client client = world.client("east");
        client.await(client.create(
                "journal", Remote.class, Blueprint.of("app.Journal").fromProgram("app")));
        Path file = folder.resolve("forms.db");
        export(backUp(world, "backup"), file);

        assertThat(ask(file, "SELECT key || value FROM rows"))
                .isEqualTo("[1798761600000000000,\"a\\u0001b\"]{\"@form\":2,\"units\":100}");
    }

    /** Kernel 3's folders go back past a payment whose payee, in another kernel, has had it. */
    @Test
    void whatIsLeftOfAKernelThatHasLostHistoryCanBeExportedButNotRestored() throws Exception {
        World world = World.plan().regions("east", "west").start();
        Client client = world.clientProcess("payer", "east", options -> options.onKernel(0))
                .client();
        List<Purse> purses = open(world, client);
        client.await(purses.get(3).pay(1, purses.get(0), "kept"));
        world.settle();
        assertThatThrownBy(() -> copyStopped(world, "early")).hasMessageContaining("no leader that has lost history");

        List<SimulatedNode> west = world.nodesIn("west");
        List<Image> old = west.stream().map(SimulatedNode::saveDisk).toList();
        client.await(purses.get(3).pay(10, purses.get(0), "lost"));
        IntStream.range(0, west.size()).forEach(i -> west.get(i).restoreDisk(old.get(i)));
        world.heal();
        var _ = purses.get(3).deposit(0, "");
        world.run(Duration.ofSeconds(15));
        assertThatThrownBy(() -> backUp(world, "whole")).isInstanceOf(BackupException.class);

        Path copy = copyStopped(world, "left");
        Path file = folder.resolve("left.db");
        export(copy, file);
        assertThat(ask(file, "SELECT group_concat(name) FROM vats")).isEqualTo("purse 3");
        assertThat(ask(file, SAVED)).isEqualTo("999999");
        assertThatThrownBy(() -> Restore.open(copy)).hasMessageContaining("not restored");
    }

    @Test
    void aFailedCallIsListedOnceAnOperatorHasRetriedIt() throws Exception {
        World world = World.plan().regions("east").start();
        Client client = world.client("east");
        Till till = client.await(client.create("till", Till.class, Blueprint.of(ShutTill.class)));
        client.release(till.take(900));
        Promise<Void> unseen = till.take(7);
        world.settle();
        till.jam();
        world.run(Duration.ofSeconds(5));
        Path before = folder.resolve("before.db");
        export(backUp(world, "before"), before);

        var probe = new Probe(world.operator("east"), world::await, (_, _) -> {});
        assertThat(new Incidents(probe, Space.FAILURES, null, null).decideAll(AdminRequest.Decide.Action.RETRY, ""))
                .isOne();
        Path after = folder.resolve("after.db");
        export(backUp(world, "after"), after);

        String calls = "SELECT group_concat(vat || method || arguments || stage) FROM calls";
        assertThat(ask(before, calls)).isNull();
        assertThat(ask(after, calls)).isEqualTo("tilltake[900]parked");
        assertThat(ask(after, "SELECT count(*) FROM failures")).isEqualTo("0");
        assertThat(unseen.failure()).isPresent();
    }

    @Test
    void whatIsKeptForARetryIsInATableOfItsOwn() throws Exception {
        World world = World.plan().regions("east").start();
        Client client = world.client("east");
        client.release(client.await(client.create("till", Till.class, Blueprint.of(ShutTill.class)))
                .take(900));
        client.await(client.create(
                "payer",
                Remote.class,
                Blueprint.of(Payer.class, open(world, client).getFirst())));
        world.run(Duration.ofSeconds(5));
        var probe = new Probe(world.operator("east"), world::await, (_, _) -> {});
        assertThat(new Incidents(probe, Space.PARKED_TURNS, null, null)
                        .decideAll(AdminRequest.Decide.Action.FAIL, "later"))
                .isOne();
        world.run(Duration.ofSeconds(5));
        Path file = folder.resolve("failed.db");
        export(backUp(world, "backup"), file);

        assertThat(
                        ask(
                                file,
                                "SELECT group_concat(concat_ws(' ', vat, method, arguments ->> 0, kind) ORDER BY kind) FROM failures"))
                .isEqualTo("till take 900 call,payer send 500 step");
        assertThat(ask(file, "SELECT (SELECT count(*) FROM calls) + (SELECT count(*) FROM steps)"))
                .isEqualTo("0");
    }

    @Test
    void aProgramsMapCannotPassForAReferenceOrAForm() throws Exception {
        World world = World.plan().regions("east").start();
        Client client = world.client("east");
        client.await(client.create("mimic", Remote.class, Blueprint.of(Mimic.class)));
        Path file = folder.resolve("maps.db");
        export(backUp(world, "backup"), file);

        assertThat(ask(file, "SELECT group_concat(value, ' ' ORDER BY key) FROM rows")
                        .replace('"', '\''))
                .isEqualTo(
                        "{'$data':{'$reference':'x'}} {'$data':{'@form':'x'}} {'$data':{'$data':'x'}} {'plain':'x'}");
    }

    record Invoice(byte[] bytes, List<String> references) {}

    interface Trader extends Remote {
        void offer(long cents, Invoice invoice);

        void accept(long cents, Invoice invoice);
    }

    @Test
    void aProgramsOwnCallIsListedThoughItLooksLikeOneToAServicesQueue() throws Exception {
        World world = World.plan().nodesPerRegion(1).replicas(1).start();
        Client client = world.client("east");
        Deferred<Trader> later = client.newPromise();
        var invoice = new Invoice("<Invoice/>".getBytes(StandardCharsets.UTF_8), List.of("PO-17"));
        later.promise().as(Trader.class).offer(70, invoice);
        later.promise().as(Trader.class).accept(30, invoice);
        world.settle();
        Path file = folder.resolve("cut.db");

        export(backUp(world, "backup"), file);

        assertThat(ask(file, "SELECT sum(arguments ->> 0) FROM calls WHERE method IN ('offer', 'accept')"))
                .isEqualTo("100");
    }

    @ParameterizedTest
    @ValueSource(strings = {"service", "service with a deadline", "new vat", "paused new vat"})
    void moneyAddsUpOnItsWayToAServiceOrANewVat(String payee) throws Exception {
        World world = World.plan().nodesPerRegion(1).replicas(1).start();
        Client client = world.client("east");
        client.await(client.frontDesk().createService("bank", ServicePolicy.DEFAULT, Optional.empty()));
        keepSpending(
                world,
                open(world, client),
                switch (payee) {
                    case "service" -> Purse::payOut;
                    case "service with a deadline" -> Purse::payOutInTime;
                    default -> Purse::endow;
                });
        Set<String> stages = new TreeSet<>();

        for (int cut = 0; cut < 12; cut++) {
            if (payee.startsWith("paused") && cut % 3 == 0) {
                var pause = new MetadataChange.Pause("fund*", cut % 2 == 0);
                world.await(world.operator("east").ask(new AdminRequest.Amend(pause)))
                        .expect(AdminReply.Done.class);
            }
            Path file = folder.resolve(cut + ".db");
            export(backUp(world, "backup " + cut), file);

            assertThat(Long.parseLong(ask(file, SAVED)) + Long.parseLong(ask(file, MOVING)))
                    .isEqualTo(PURSES * 1_000_000L);
            stages.addAll(List.of(ask(file, "SELECT coalesce(group_concat(DISTINCT stage), '') FROM calls")
                    .split(",")));
        }
        assertThat(stages).contains("link", payee.startsWith("service") ? "service" : "promise");
    }

    private static void keepSpending(World world, List<Purse> purses, ObjLongConsumer<Purse> spend) {
        spend.accept(purses.get(world.random().nextInt(PURSES)), world.random().nextLong(1, 100));
        world.after(Duration.ofMillis(world.random().nextInt(40)), () -> keepSpending(world, purses, spend));
    }

    private Path copyStopped(World world, String name) {
        Path copy = folder.resolve(name);
        StoppedCopy.take(
                world.operator("east"), world::await, 3, copy, world.random().nextLong(), world.now());
        return copy;
    }

    private static List<Purse> open(World world, Client client) {
        return IntStream.range(0, PURSES)
                .mapToObj(i -> client.await(client.create(
                        "purse " + i,
                        Purse.class,
                        Blueprint.of(SavedPurse.class)
                                .onKernel(i % world.kernelIds().size()))))
                .toList();
    }

    /** A long note is stored apart from its row, and crosses a link in parts. */
    private static void keepPaying(World world, List<Purse> purses) {
        var random = world.random();
        var _ = purses.get(random.nextInt(PURSES))
                .pay(
                        random.nextLong(1, 100),
                        purses.get(random.nextInt(PURSES)),
                        "n".repeat(random.nextInt(40) == 0 ? 300_000 : 3));
        world.after(Duration.ofMillis(random.nextInt(20)), () -> keepPaying(world, purses));
    }

    private static void keepMoving(World world, Client client) {
        Move move = Move.to(
                "purse " + world.random().nextInt(PURSES),
                world.random().nextInt(world.kernelIds().size()),
                Move.Authority.FORCED);
        var _ = client.future(client.frontDesk().move(move)).whenComplete((_, _) -> keepMoving(world, client));
    }

    private Path backUp(World world, String name) {
        Path backup = folder.resolve(name);
        Backup.take(
                world.operator("east"), world::await, backup, world.random().nextLong(), world.now(), (_, _, _) -> {});
        return backup;
    }

    private static void export(Path backup, Path file) throws Exception {
        CommandLine.populateCommand(new ExportCommand(), backup.toString(), file.toString())
                .call();
    }

    private static String ask(Path file, String query) throws SQLException {
        try (Connection database = DriverManager.getConnection("jdbc:sqlite:" + file.toUri());
                Statement statement = database.createStatement();
                ResultSet result = statement.executeQuery(query)) {
            assertThat(result.next()).as(query).isTrue();
            return result.getString(1);
        }
    }
}
