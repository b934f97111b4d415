package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.kernel.order.Survey;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.backup.Salvage;
import dev.vatline.simulator.Heap;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What is still wanted of {@code abandon}. */
@Isolated("it weighs the heap")
class LimitsOfAbandoningTest {
    interface Hoard extends Remote {
        Promise<Void> make(int promises);

        /** Keeps the results of that many calls. */
        Promise<Void> ask(Hoard other, int calls);
    }

    static final class Hoarder extends Durable<Void> implements Hoard {
        private final Table<Integer, Deferred<Long>> made = table();
        private final Table<Long, Promise<Void>> asked = table();

        @Override
        public Promise<Void> ask(Hoard other, int calls) {
            for (int number = 0; number < calls; number++) {
                asked.put(uniqueId(), other.make(0));
            }
            return Promise.done();
        }

        @Override
        public Promise<Void> make(int promises) {
            for (int number = 0; number < promises; number++) {
                made.put(number, newPromise());
            }
            return Promise.done();
        }
    }

    interface Echo extends Remote {
        Promise<Void> await(Promise<Long> number);

        Promise<String> heard();
    }

    interface EchoSteps {
        void hear(Promise<Long> number);
    }

    static final class Listener extends Durable<EchoSteps> implements Echo, EchoSteps {
        private String heard = "";

        @Override
        public Promise<Void> await(Promise<Long> number) {
            after(number).hear(number);
            return Promise.done();
        }

        @Override
        public void hear(Promise<Long> number) {
            heard = number.succeeded()
                    ? number.get().toString()
                    : number.failure().orElseThrow().type();
        }

        @Override
        public Promise<String> heard() {
            return Promise.of(heard);
        }
    }

    private final Site site = Site.small();

    @Test
    void aVatThatALostKernelMadeStillHearsASurvivorsPromise() {
        String name = site.nameInShard(0);
        Deferred<Long> number = site.client.newPromise();
        site.client.await(site.client
                .create(name, Echo.class, Blueprint.of(Listener.class).onKernel(2))
                .await(number.promise()));
        site.move(name, 1);
        site.move(name, 0);
        site.abandonTheSouth();
        number.resolver().resolve(5L);
        site.world.run(Duration.ofSeconds(10));

        assertThat(site.client.await(site.client.lookup(name, Echo.class).heard()))
                .isEqualTo("5");
    }

    @Test
    void aVatThatALostKernelMadeCanMoveAgain() {
        String name = site.nameInShard(0);
        site.book(name, 2);
        site.move(name, 1);
        site.abandonTheSouth();

        assertThat(site.failureOf(site.startMove(name, 0))).isEmpty();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aVatThatTheLossDidNotTouchCanMoveBeforeTheCommandHasFinished() {
        String name = site.nameInShard(0);
        site.book(name, 0);
        site.loseTheSouth();
        site.tools.runFirstRepairs();

        Promise<?> move = site.startMove(name, 1);
        site.world.run(Duration.ofMinutes(1));

        assertThat(move.isSettled() && move.succeeded()).as("the vat has moved").isTrue();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aKeyThatWasNeverUsedIsTaken() {
        String name = site.nameInShard(0);
        site.book(name, 0);
        site.abandonTheSouth();
        Scope scope = References.handleOf(site.client.frontDesk()).scope();
        List<Packed> chain = List.of(Packed.of(Values.message("another", List.of(), scope), scope));

        assertThat(site.failureOf(site.client.frontDesk().callOnce(site.nameInShard(2), "new", name, chain)))
                .isEmpty();
    }

    /** At this rate three million would take 2 GiB. */
    @Test
    void aSurveyNeedsLittleMemoryForEachWaitingPromise() {
        int promises = 20_000;
        Hoard hoard = site.client.create(
                site.nameInShard(0), Hoard.class, Blueprint.of(Hoarder.class).onKernel(1));
        site.client.await(hoard.make(promises));
        site.world.settle();
        site.abandonTheSouth();

        var weigher = new Weigher();
        new Salvage(site.world.operator("east"), weigher, 1).survey(false);

        assertThat(weigher.riseBytes / promises).isLessThan(720);
    }

    /** These calls have 40 MB. The survey's first two MiB of pages are in the heap, and so is a part of a kernel's rows. */
    @Test
    void aSurveyNeedsNoMemoryForEachCallThatWaitsBehindALostOne() {
        Site.Book ann = site.book("ann", 0);
        Site.Book giver = site.book("giver", 2);
        site.client.await(giver.keep(site.book("book", 1)));
        site.freeze("south", "west");
        var _ = giver.writeKept("too large to be copied by way of the east".repeat(2000));
        var _ = giver.passKept(ann);
        site.world.run(Duration.ofMillis(200));
        site.world.isolate("south");
        Site.Book book = site.client.await(ann.kept());
        // The heap is weighed while the east is still being read.
        Site.Book ballast = ann.whenOpen();
        for (int call = 0; call < 4_000; call++) {
            var _ = book.write(call + "x".repeat(10_000));
            var _ = ballast.write(call + "x".repeat(14_000));
            if (call % 100 == 0) {
                site.world.run(Duration.ofMillis(500));
            }
        }
        site.loseTheSouth();
        site.world.run(Duration.ofSeconds(15));

        var weigher = new Weigher();
        new Salvage(site.world.operator("east"), weigher, 1).survey(false);

        assertThat(weigher.riseBytes).isLessThan(20 << 20);
    }

    /** Each would take 32 bytes or more as an object. The first two MiB of pages are in the heap. */
    @Test
    void aSurveysRepairsNeedNoMemoryForEachBrokenPromise() {
        int promises = 200_000;
        Hoard asker = site.client.await(site.client.create(
                site.nameInShard(0), Hoard.class, Blueprint.of(Hoarder.class).onKernel(0)));
        Hoard lost = site.client.await(site.client.create(
                site.nameInShard(1), Hoard.class, Blueprint.of(Hoarder.class).onKernel(2)));
        site.world.isolate("south");
        for (int asked = 0; asked < promises; asked += 10_000) {
            site.client.await(asker.ask(lost, 10_000));
        }
        site.loseTheSouth();

        var weigher = new Weigher();
        weigher.weighsRepairs = true;
        assertThatThrownBy(() -> new Salvage(site.world.operator("east"), weigher, 1).run(false))
                .isInstanceOf(CancellationException.class);

        assertThat(weigher.repairs).isGreaterThanOrEqualTo(promises);
        assertThat(weigher.riseBytes).isLessThan(3 << 20);
    }

    /** Weighs the heap whenever the command waits for an answer, or else its first repairs, and then stops it. */
    private final class Weigher implements Salvage.Tools {
        private long leastBytes = Long.MAX_VALUE;
        long riseBytes;
        boolean weighsRepairs;
        long repairs;

        @Override
        public AdminReply await(CompletableFuture<AdminReply> reply) {
            if (!weighsRepairs) {
                long bytes = Heap.liveBytes();
                leastBytes = Math.min(leastBytes, bytes);
                riseBytes = Math.max(riseBytes, bytes - leastBytes);
            }
            return site.tools.await(reply);
        }

        @Override
        public List<String> relist(List<Integer> heirs) {
            return site.tools.relist(heirs);
        }

        @Override
        public void holdLostKeys(boolean areKeysHeld, boolean areSessionsHeld) {
            site.tools.holdLostKeys(areKeysHeld, areSessionsHeld);
        }

        @Override
        public void pause(Duration time) {
            site.tools.pause(time);
        }

        @Override
        public void repaired(Survey.Findings findings) {
            repairs = findings.repairs().values().stream().mapToLong(List::size).sum();
            long bytes = Heap.liveBytes();
            findings.repairs().clear();
            riseBytes = bytes - Heap.liveBytes();
            throw new CancellationException();
        }
    }
}
