package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Line;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.store.Restored;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import dev.vatline.wire.session.FromClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a driver can rely on: time, budgets, and when a kernel asks for a commit. A client calls the kernel's own host. */
class DrivingTest {
    private static final long HOST = Names.host(0);
    private static final long NEVER = Long.MAX_VALUE;
    private static final Settings SETTINGS = Settings.DEFAULT;

    private final MemoryRows rows = new MemoryRows();
    private final List<Long> turnMillis = new ArrayList<>();
    private Function<Delivery, List<Act>> program = _ -> List.of();
    private Kernel kernel;
    private long requests;

    DrivingTest() {
        open(10_000, 0);
        attach(false);
        finish();
    }

    @Test
    void timeFollowsTheWallClockForwardAndRunsAtHalfSpeedUntilItCatchesUp() {
        for (long[] clocks :
                new long[][] {{10_100, 100}, {50_000, 200}, {49_000, 300}, {50_000, 1300}, {52_000, 3300}}) {
            kernel.setTime(clocks[0], clocks[1]);
            call(1);
            finish();
        }

        assertThat(turnMillis).containsExactly(10_100L, 50_000L, 50_050L, 50_550L, 52_000L);
    }

    @Test
    void aSuccessorWithASlowClockGoesOnFromTheLastTurn() {
        open(2000, 700);
        kernel.setTime(2100, 800);
        attach(true);
        call(1);
        finish();

        assertThat(turnMillis).containsExactly(10_050L);
    }

    @Test
    void doesNoMoreTurnsThanItsBudgetAndSaysWhetherMoreAreReady() {
        call(25);

        assertThat(kernel.millisUntilDue()).isZero();
        assertThat(kernel.work(10)).isTrue();
        assertThat(turnMillis).hasSize(10);
        assertThat(kernel.work(100)).isFalse();
        assertThat(turnMillis).hasSize(25);
    }

    @Test
    void theBudgetAlsoHoldsAcrossSlices() {
        call(100);
        kernel.seal();
        kernel.work(40);

        assertThat(turnMillis).hasSize(40);
    }

    @Test
    void whatArrivesCountsTowardTheBatchEvenIfItChangesNothing() {
        byte[] again = FromClient.encode(List.of(new FromClient.Request(
                ++requests, List.of(new Act.Send(HOST, padded("m", 1 << 20), Names.NONE)), null, null)));
        kernel.receiveFromClient(1, again);
        finish();
        call(1);
        IntStream.range(0, 8).forEach(_ -> kernel.receiveFromClient(1, again));
        kernel.work(10);

        assertThat(turnMillis).hasSize(1);
        finish();
        assertThat(turnMillis).hasSize(2);
    }

    @Test
    void aPageOfRowsEndsWithTheRowThatFillsIt() {
        program = _ -> IntStream.range(0, 8)
                .<Act>mapToObj(key -> new Act.Put(HOST, new byte[] {(byte) key}, padded("", Limits.PAGE_BYTES / 4 - 1)))
                .toList();
        call(1);
        finish();
        List<Delivery.SavedRow> page = new ArrayList<>();
        program = turn -> {
            page.addAll(turn.rows(new byte[] {0}, new byte[] {9}, 100, false));
            return List.of();
        };
        call(1);
        finish();

        assertThat(page).hasSize(4);
    }

    @Test
    void capsMustBePositiveAndInOrder() {
        assertThat(new Caps(1, 1, 1, 1, 1).softBytes()).isOne();
        for (int wrong = 0; wrong < 5; wrong++) {
            long[] caps = {1, 1, 1, 1, 1};
            caps[wrong] = 0;
            assertThatThrownBy(() -> new Caps(caps[0], caps[1], caps[2], caps[3], caps[4]))
                    .isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void aFullBatchStopsTheWorkUntilItIsSealed() {
        call(20);
        kernel.seal();
        program = turn -> List.of(new Act.Put(HOST, new byte[] {(byte) turnMillis.size()}, padded("", 1 << 20)));
        assertThat(kernel.work(1000)).isTrue();
        int done = turnMillis.size();
        kernel.work(1000);

        assertThat(turnMillis).hasSize(done).hasSizeLessThan(20);
        assertThat(kernel.shouldSeal()).isTrue();
        finish();
        assertThat(turnMillis).hasSize(20);
    }

    @Test
    void sleepsUntilItsTimerAndLetsAChangeThatNobodyAwaitsRideOnALaterCommit() {
        setTimers(1, 10_500);
        assertThat(kernel.millisUntilDue()).isEqualTo(500);
        kernel.setTime(10_499, 499);
        assertThat(kernel.work(10)).isFalse();
        assertThat(turnMillis).hasSize(1);

        kernel.setTime(10_500, 500);
        kernel.work(10);
        assertThat(turnMillis).hasSize(2);
        kernel.setTime(10_530, 530);
        assertThat(kernel.shouldSeal()).isFalse();
        assertThat(kernel.millisUntilDue()).isEqualTo(SETTINGS.lazyMillis() - 30);
        kernel.setTime(10_500 + SETTINGS.lazyMillis(), 500 + SETTINGS.lazyMillis());
        assertThat(kernel.shouldSeal()).isTrue();
        kernel.seal();
        assertThat(kernel.millisUntilDue()).isGreaterThan(SETTINGS.lazyMillis());
    }

    @Test
    void manyTimersThatFallDueTogetherRingAFewAtATime() {
        setTimers(1000, 10_500);
        kernel.setTime(10_500, 500);

        assertThat(kernel.work(10_000)).isTrue();
        assertThat(turnMillis).hasSizeBetween(2, 200);
        finish();
        assertThat(turnMillis).hasSize(1001);
    }

    @Test
    void aKernelWithNothingToDoSleepsForEver() {
        kernel.receiveFromClient(1, FromClient.encode(List.of(new FromClient.Leave())));
        finish();

        assertThat(kernel.millisUntilDue()).isEqualTo(NEVER);
        assertThat(kernel.shouldSeal()).isFalse();
    }

    @Test
    void aRestoredKernelEndsTheSessionsThatItFinds() {
        assertThat(kernel.census().sessions()).isOne();
        rows.insert(Restored.row(0).key(), Restored.row(0).value());
        open(10_000, 0);
        finish();

        assertThat(kernel.census().sessions()).isZero();
    }

    @Test
    void anObserverHearsOfEachTurnAndItsTraceGoesOn() {
        Trace trace = new Trace(1, 2, 3, Trace.SAMPLED);
        List<Trace> started = new ArrayList<>();
        kernel.observe(new Observer() {
            @Override
            public Trace turnStarted(Trace given, long[] via, long result) {
                started.add(given);
                return Observer.super.turnStarted(given, via, result);
            }
        });
        program = _ -> turnMillis.size() == 1 ? List.of(new Act.Send(HOST, value("next"), Names.NONE)) : List.of();
        request(List.of(new Act.Send(HOST, value("first"), Names.NONE)), trace);
        finish();

        assertThat(started).containsExactly(trace, trace);
    }

    private void setTimers(int count, long deadlineMillis) {
        program = turn -> Stream.<Act>generate(() -> new Act.Await(
                        turn.fresh(Names.Kind.RECORD), HOST, value("ring"), new long[0], 1, deadlineMillis))
                .limit(count)
                .toList();
        call(1);
        finish();
        program = _ -> List.of();
    }

    private void call(int times) {
        request(Collections.nCopies(times, new Act.Send(HOST, value("m"), Names.NONE)), null);
    }

    private void request(List<Act> acts, Trace trace) {
        kernel.receiveFromClient(1, FromClient.encode(List.of(new FromClient.Request(++requests, acts, null, trace))));
    }

    private void attach(boolean resume) {
        kernel.clientConnected(1, Line.PRINCIPAL);
        kernel.receiveFromClient(1, FromClient.encode(List.of(new FromClient.Attach("s", false, 1, resume, 0))));
    }

    private void finish() {
        for (boolean more = true; more; kernel.seal()) {
            more = kernel.work(1000);
        }
    }

    private void open(long wallMillis, long steadyMillis) {
        kernel = Kernel.open(
                0,
                rows,
                delivery -> {
                    turnMillis.add(delivery.timeMillis());
                    return new Turn(program.apply(delivery), Outcome.Data.NOTHING);
                },
                SETTINGS);
        kernel.setTime(wallMillis, steadyMillis);
    }
}
