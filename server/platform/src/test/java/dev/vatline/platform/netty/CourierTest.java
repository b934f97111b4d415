package dev.vatline.platform.netty;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.vatline.base.MalformedException;
import dev.vatline.platform.Connection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Lee's loop has a courier, and dials Bob. */
class CourierTest extends TwoNodes {
    private static final int MALFORMED = -1;

    private final AtomicLong nowNanos = new AtomicLong();
    private final AtomicLong busyNanos = new AtomicLong();
    private final Courier courier = new Courier(NettyLoop.start("courier"), nowNanos::get, busyNanos::get);
    private final NettyLoop leeLoop = new NettyLoop("lee", _ -> courier);
    private final AtomicInteger heardElsewhere = new AtomicInteger();
    private final Inbox leeHeard = new Inbox() {
        @Override
        public void received(Connection connection, byte[] packet) {
            heardElsewhere.addAndGet(leeLoop.isCurrentThread() ? 0 : 1);
            if (numberOf(packet) == MALFORMED) {
                throw new MalformedException("nonsense");
            }
            super.received(connection, packet);
        }
    };

    private Connection lee;
    private Arrival bobEnd;

    @BeforeEach
    void connect() throws Exception {
        listen(collecting());
        lee = new NettyNetwork(ann, null, handshakes).dial(address, leeLoop, leeHeard);
        lee.allowCourier();
        bobEnd = arrival();
    }

    @AfterEach
    void closeLee() {
        leeLoop.close();
    }

    @Test
    void aCourierIsNeededByABusyLoopAndKeptUntilThatIsNearlyIdle() {
        assertThat(spendSecond(0.25)).isFalse();
        assertThat(spendSecond(0.5)).isTrue();
        assertThat(spendSecond(0.25)).isTrue();
        assertThat(spendSecond(0.1)).isFalse();
    }

    @Test
    void aLoopThatEndsNoMoreBatchesNeedsNoCourier() {
        assertThat(spendSecond(1)).isTrue();
        nowNanos.addAndGet(Courier.VERDICT_NANOS);
        assertThat(courier.isNeeded()).isFalse();
    }

    @Test
    void packetsKeepTheirOrderAndTheirLoopWhileTheConnectionChangesHands() throws Exception {
        int packets = 500;
        for (int round = 0; round < 40; round++) {
            spendSecond(round % 2);
            int first = round * packets;
            leeLoop.execute(() -> send(lee, first, packets, 100));
            send(bobEnd.connection(), first, packets, 100);
            expect(leeHeard, first, packets);
            expect(bobEnd.inbox(), first, packets);
        }
        assertThat(heardElsewhere).hasValue(0);
    }

    @Test
    void aLoopThatTakesItsConnectionBackFirstHearsWhatTheCourierHadRead() throws Exception {
        Semaphore turn = stallCarried();
        send(bobEnd.connection(), 0, 10, 100);
        await(() -> courier.waitingBytes.get() >= 1_000);
        spendSecond(0);
        send(bobEnd.connection(), 10, 1_000, 100);
        turn.release();
        expect(leeHeard, 0, 1_010);
    }

    @Test
    void aStalledLoopHoldsItsSenderBackAndLosesNothing() throws Exception {
        Semaphore turn = stallCarried();
        int bytes = 32 << 10;
        send(bobEnd.connection(), 0, 1_000, bytes);
        await(() -> courier.waitingBytes.get() >= Carriage.MOST_WAITING_BYTES);
        Thread.sleep(100);
        assertThat(courier.waitingBytes.get()).isLessThan(Carriage.MOST_WAITING_BYTES + 2L * bytes);
        turn.release();
        expect(leeHeard, 0, 1_000);
    }

    @Test
    void hugePacketsAreCarriedToo() throws Exception {
        Semaphore turn = stallCarried();
        send(bobEnd.connection(), 0, 3, 2 * NettyConnection.HUGE_PACKET_BYTES);
        await(() -> courier.waitingBytes.get() > 0);
        turn.release();
        expect(leeHeard, 0, 3);
    }

    @Test
    void theCloseFollowsThePacketsThatWereRead() throws Exception {
        Semaphore turn = stallCarried();
        send(bobEnd.connection(), 0, 10, 100);
        bobEnd.connection().close();
        await(((NettyConnection) lee)::hasEnded);
        turn.release();
        assertThat(leeHeard.reason()).isEqualTo("closed by the other side");
        assertThat(leeHeard.packets).hasSize(10);
    }

    @Test
    void nothingIsHeardAfterAMalformedPacket() throws Exception {
        Semaphore turn = stallCarried();
        send(bobEnd.connection(), MALFORMED, 10, 100);
        await(() -> courier.waitingBytes.get() >= 1_000);
        turn.release();
        assertThat(leeHeard.reason()).contains("nonsense");
        assertThat(leeHeard.packets).isEmpty();
    }

    @Test
    void whatWasSentLeavesBeforeACloseAndNothingIsHeardAfterIt() throws Exception {
        Semaphore turn = stallCarried();
        send(bobEnd.connection(), 0, 10, 100);
        await(() -> courier.waitingBytes.get() >= 1_000);
        send(lee, 0, 100, 32 << 10);
        lee.close();
        expect(bobEnd.inbox(), 0, 100);
        turn.release();
        assertThat(leeHeard.reason()).isEqualTo("closed by this side");
        assertThat(leeHeard.packets).isEmpty();
        assertThat(courier.waitingBytes).hasValue(0);
    }

    @Test
    void aLoopStillLearnsWhetherTheOtherMachineMayBeUnreachable() throws Exception {
        assumeTrue(Sockets.EPOLL);
        stallCarried().release();
        assertThat(CompletableFuture.supplyAsync(lee::mayBeUnreachable, leeLoop::execute)
                        .get())
                .isFalse();
        bobEnd.connection().close();
        leeHeard.reason();
        assertThat(CompletableFuture.supplyAsync(lee::mayBeUnreachable, leeLoop::execute)
                        .get())
                .isTrue();
    }

    @Test
    void aLoopThatWasStalledTakesItsPacketsBeforeItsTimersFindSilence() throws Exception {
        CompletableFuture<Integer> heard = new CompletableFuture<>();
        Semaphore turn = stallCarried(() -> leeLoop.schedule(0, () -> heard.complete(leeHeard.packets.size())));
        send(bobEnd.connection(), 0, 10, 1_000);
        await(() -> courier.waitingBytes.get() >= 10_000);
        CompletableFuture.runAsync(() -> {}, courier.thread::execute).get();
        turn.release();
        assertThat(heard.get()).isEqualTo(10);
    }

    @Test
    void onlyAnUrgentPacketEndsANap() throws Exception {
        assumeTrue(Sockets.EPOLL);
        stallCarried().release();
        CompletableFuture<Void> dozing = new CompletableFuture<>();
        // By the time of this timer, the waking that brought its task has been used up.
        leeLoop.execute(() -> leeLoop.schedule(MILLISECONDS.toNanos(200), () -> {
            leeLoop.doze(HOURS.toNanos(1), HOURS.toNanos(1));
            dozing.complete(null);
        }));
        dozing.get(20, SECONDS);
        send(bobEnd.connection(), 0, 1, 4);
        await(() -> courier.waitingBytes.get() > 0);
        assertThat(leeHeard.packets.poll(100, MILLISECONDS)).isNull();

        lee.markUrgent();
        send(bobEnd.connection(), 1, 1, 4);
        expect(leeHeard, 0, 2);
        leeLoop.execute(() -> leeLoop.doze(0, 0));
    }

    private Semaphore stallCarried() throws Exception {
        return stallCarried(() -> {});
    }

    /** Has the courier take the connection, and keeps Lee's loop in one task until the result is released. */
    private Semaphore stallCarried(Runnable first) throws Exception {
        spendSecond(1);
        while (!((NettyConnection) lee).isCarried()) {
            send(bobEnd.connection(), 0, 1, 4);
            expect(leeHeard, 0, 1);
        }
        send(bobEnd.connection(), 0, 1, 4);
        expect(leeHeard, 0, 1);
        Semaphore turn = new Semaphore(0);
        CompletableFuture<Void> begun = new CompletableFuture<>();
        leeLoop.execute(() -> {
            first.run();
            begun.complete(null);
            turn.acquireUninterruptibly();
        });
        begun.get(20, SECONDS);
        return turn;
    }

    /** Returns whether the courier is then needed. */
    private boolean spendSecond(double busyShare) {
        nowNanos.addAndGet(Courier.WINDOW_NANOS);
        busyNanos.addAndGet((long) (busyShare * Courier.WINDOW_NANOS));
        courier.review();
        return courier.isNeeded();
    }

    private static void send(Connection connection, int first, int count, int bytes) {
        for (int number = first; number < first + count; number++) {
            connection.send(numbered(number, bytes));
        }
    }

    private static void expect(Inbox inbox, int first, int count) throws InterruptedException {
        for (int number = first; number < first + count; number++) {
            assertThat(numberOf(inbox.next())).isEqualTo(number);
        }
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        for (int tries = 0; tries < 6_000 && !condition.getAsBoolean(); tries++) {
            Thread.sleep(10);
        }
        assertThat(condition.getAsBoolean()).isTrue();
    }
}
