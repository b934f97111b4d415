package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.log.LogTuning;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.Move;
import dev.vatline.values.directory.ProgramInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random upgrades and rollbacks among four versions, beside calls, moves and every fault. The second version adds a field, the third
 * a component, and the fourth a form. Whichever ran, the answers and the rows must be those of whole records that nothing dropped.
 */
class RollbackStormTest {
    private static final int ROUNDS = 150;
    private static final int KEYS = 4;
    private static final int FIRST_WITH_HOLDS = 3;

    private static final String SOURCE = """
            package app; import dev.vatline.api.*; import java.util.*;
            interface Books extends Remote { Promise<String> run(String verb, int key, int other); }
            RECORD
            class Vat extends Durable<Void> implements Books {
              final Table<Integer, Account> accounts = table(); FIELD
              public Promise<String> run(String verb, int key, int other) {
                if (verb.equals("RESET")) {
                  accounts.put(key, Account.of(0, 0));
                  return Promise.of("VERSION 0 0");
                }
                Account was = accounts.getOrDefault(key, Account.of(0, 0));
                Account now = Account.of(was.sum() + 1, was.holds() + (verb.equals("HOLD") ? 1 : 0));
                accounts.put(verb.equals("COPY") ? other : key, now);
                return Promise.of("VERSION " + now.sum() + " " + now.holds());
              }
            }""";
    private static final String PLAIN = "record Account(long sum) { long holds() { return 0; }"
            + " static Account of(long sum, long holds) { return new Account(sum); } }";
    private static final String WITH_HOLDS =
            "record Account(long sum, long holds) { static Account of(long sum, long holds) { return new Account(sum, holds); } }";
    private static final String MIGRATED = """
            record Account(long tenths, long holds) {
              record Whole(long sum, long holds) {}
              @Migration(from = 1) static Account from(Whole old) { return of(old.sum(), old.holds()); }
              static Account of(long sum, long holds) { return new Account(sum * 10, holds); }
              long sum() { return tenths / 10; }
            }""";

    private static final List<byte[]> JARS = new ArrayList<>();

    interface Books extends Remote {
        Promise<String> run(String verb, int key, int other);
    }

    private enum Verb {
        ADD,
        HOLD,
        COPY,
        RESET
    }

    private record Call(int vat, Verb verb, int key, int other, Promise<String> answer) {}

    /** One change of the program, and whether it was a rollback that had no leave to park. */
    private record Change(CompletableFuture<ProgramInfo> result, int version, boolean mustNotPark) {}

    private final List<Call> calls = new ArrayList<>();
    private int deployed = 1;
    private int running = 1;

    @BeforeAll
    static void compile(@TempDir Path builds) {
        List<String> records = List.of(PLAIN, PLAIN, WITH_HOLDS, MIGRATED);
        for (int version = 1; version <= records.size(); version++) {
            String source = SOURCE.replace("RECORD", records.get(version - 1))
                    .replace("FIELD", version > 1 ? "long limit = 5;" : "");
            JARS.add(SourceJars.compile(source.replace("VERSION", String.valueOf(version)), builds));
        }
    }

    /** {@code -Dseeds=N} runs more. */
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noVersionLosesOrMisreadsWhatAnotherSaved(long seed) {
        World world = World.plan()
                .seed(seed)
                .logTuning(LogTuning.TINY)
                .regions("east")
                .start();
        SplittableRandom random = world.random();
        Client client = world.client("east");
        FrontDesk desk = client.frontDesk();
        client.await(desk.deploy("books", JARS.getFirst(), Intent.DEPLOY, Optional.empty()));
        List<Integer> kernels = world.kernelIds();
        List<Books> vats = kernels.stream()
                .map(kernel -> client.await(client.create(
                        "v" + kernel,
                        Books.class,
                        Blueprint.of("app.Vat").fromProgram("books").onKernel(kernel))))
                .toList();

        world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofSeconds(3));
        Change change = nextChange(client, random);
        for (int round = 0; round < ROUNDS; round++) {
            if (change.result.isDone() && random.nextInt(3) == 0) {
                check(change);
                change = nextChange(client, random);
            }
            int vat = random.nextInt(vats.size());
            send(
                    vats,
                    vat,
                    Verb.values()[random.nextInt(Verb.values().length)],
                    random.nextInt(KEYS),
                    random.nextInt(KEYS));
            if (random.nextInt(20) == 0) {
                int target = kernels.get(random.nextInt(kernels.size()));
                var _ = client.future(desk.move(Move.to("v" + kernels.get(vat), target, Move.Authority.FORCED)));
            }
            world.run(Duration.ofMillis(200));
        }
        world.heal();
        world.runUntil(change.result::isDone);
        check(change);
        client.await(desk.rollBack("books", Optional.of(deployed)));
        for (int vat = 0; vat < vats.size(); vat++) {
            for (int key = 0; key < KEYS; key++) {
                send(vats, vat, Verb.ADD, key, key);
            }
        }

        checkAnswers(client, vats.size());
        assertThat(deployed).isGreaterThanOrEqualTo(FIRST_WITH_HOLDS);
    }

    private void send(List<Books> vats, int vat, Verb verb, int key, int other) {
        calls.add(new Call(vat, verb, key, other, vats.get(vat).run(verb.name(), key, other)));
    }

    private Change nextChange(Client client, SplittableRandom random) {
        FrontDesk desk = client.frontDesk();
        if (deployed < FIRST_WITH_HOLDS || (deployed < JARS.size() && random.nextInt(12) == 0)) {
            deployed++;
            return new Change(
                    client.future(desk.deploy("books", JARS.get(deployed - 1), Intent.UPGRADE, Optional.empty())),
                    deployed,
                    false);
        }
        Optional<Integer> version = Optional.of(random.nextBoolean() ? deployed : 1 + random.nextInt(deployed));
        boolean mayPark = random.nextInt(3) > 0;
        return new Change(
                client.future(mayPark ? desk.rollBackParking("books", version) : desk.rollBack("books", version)),
                version.get(),
                !mayPark && version.get() < deployed && version.get() != running);
    }

    /** Every version before the newest lacks a component or a form, once the third has been deployed. */
    private void check(Change change) {
        if (change.mustNotPark) {
            assertThat(change.result.exceptionNow())
                    .isInstanceOfSatisfying(
                            Failure.class, failure -> assertThat(failure.type()).isEqualTo("RollbackWouldPark"));
        } else {
            running = change.result.resultNow().version();
            assertThat(running).isEqualTo(change.version);
        }
    }

    private void checkAnswers(Client client, int vats) {
        long[][][] model = new long[vats][KEYS][2];
        for (Call call : calls) {
            long[] answer = Arrays.stream(client.await(call.answer).split(" "))
                    .mapToLong(Long::parseLong)
                    .toArray();
            boolean knowsHolds = answer[0] >= FIRST_WITH_HOLDS;
            long[] was = model[call.vat][call.key];
            long[] now = call.verb == Verb.RESET
                    ? new long[2]
                    : new long[] {was[0] + 1, was[1] + (call.verb == Verb.HOLD && knowsHolds ? 1 : 0)};
            int written = call.verb == Verb.COPY ? call.other : call.key;
            if (!knowsHolds) {
                assertThat(model[call.vat][written][1])
                        .as("the holds that %s overwrote in version %d", call, answer[0])
                        .isZero();
            }
            model[call.vat][written] = now;
            assertThat(Arrays.copyOfRange(answer, 1, 3))
                    .as("%s in version %d", call, answer[0])
                    .isEqualTo(now);
        }
    }
}
