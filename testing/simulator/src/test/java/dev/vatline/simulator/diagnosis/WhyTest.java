package dev.vatline.simulator.diagnosis;

import static dev.vatline.node.diagnosis.Wait.Kind.BACKLOG;
import static dev.vatline.node.diagnosis.Wait.Kind.CLIENT;
import static dev.vatline.node.diagnosis.Wait.Kind.CONTINUATION;
import static dev.vatline.node.diagnosis.Wait.Kind.CUT;
import static dev.vatline.node.diagnosis.Wait.Kind.DEADLOCK;
import static dev.vatline.node.diagnosis.Wait.Kind.FENCE;
import static dev.vatline.node.diagnosis.Wait.Kind.INBOX;
import static dev.vatline.node.diagnosis.Wait.Kind.KEPT;
import static dev.vatline.node.diagnosis.Wait.Kind.LINK;
import static dev.vatline.node.diagnosis.Wait.Kind.PACED;
import static dev.vatline.node.diagnosis.Wait.Kind.QUEUED;
import static dev.vatline.node.diagnosis.Wait.Kind.RESULT;
import static dev.vatline.node.diagnosis.Wait.Kind.SEAM;
import static dev.vatline.node.diagnosis.Wait.Kind.SILENT;
import static dev.vatline.node.diagnosis.Wait.Kind.TIMER;
import static dev.vatline.node.diagnosis.Wait.Kind.UNDECIDED;
import static dev.vatline.simulator.diagnosis.Office.first;
import static dev.vatline.simulator.diagnosis.Office.kinds;
import static dev.vatline.simulator.diagnosis.Office.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.base.Names;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.node.diagnosis.Explanation;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Why;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.simulator.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each kind of wait is set up for real, and must be named. */
class WhyTest {
    @Test
    void aResolverInAFieldAndTheQueueBehindIt() {
        Office office = new Office();
        Desk dam = office.bob.dam();
        IntStream.range(0, 3).forEach(_ -> dam.take(new byte[1000]));
        Explanation why = office.why(dam);
        assertThat(kinds(why)).containsExactly(UNDECIDED, KEPT);
        assertThat(text(why)).contains("vat \"bob\" must decide", "Clerk", "kernel 1 (west-0)");
        assertThat(why.queuedFrames()).isEqualTo(3);
        assertThat(why.queuedBytes()).isBetween(3000L, 3200L);
        assertThat(why.ageMillis()).isBetween(5000L, 7000L);
        assertThat(why.holders())
                .singleElement()
                .satisfies(holder -> assertThat(holder.holder()).contains("teller"));
    }

    @Test
    void aCallQueuedInAnotherPromise() {
        Office office = new Office();
        Explanation why = office.why(office.bob.dam().ping());
        assertThat(kinds(why)).containsExactly(RESULT, QUEUED, UNDECIDED, KEPT);
        assertThat(text(why)).contains(".ping() is queued");
    }

    @Test
    void continuationsAndResultsWithNoPlaceAcrossThreeKernels() {
        Office office = new Office();
        Explanation why = office.why(office.ann.follow(office.bob.plusOne(office.carol)));
        assertThat(kinds(why))
                .containsExactly(UNDECIDED, CONTINUATION, UNDECIDED, CONTINUATION, RESULT, UNDECIDED, KEPT);
        assertThat(text(why))
                .containsSubsequence("\"ann\"", ".add()", "\"bob\"", "only waits for it", "\"carol\" must decide");
    }

    @Test
    void aWatcherThatIsNotItsPlacesFirst() {
        Office office = new Office();
        Promise<Long> stuck = office.carol.stuck();
        office.ann.follow(stuck);
        office.pause();
        Explanation why = office.why(office.bob.follow(office.ann.relay(office.carol, stuck)));
        assertThat(kinds(why)).contains(RESULT).endsWith(UNDECIDED, KEPT);
    }

    @Test
    void aFoldedChain() {
        Office office = new Office();
        Explanation why = office.why(office.ann.chain(office.carol.dam()));
        assertThat(kinds(why)).containsExactly(UNDECIDED, CONTINUATION, RESULT, QUEUED, UNDECIDED, KEPT);
        assertThat(text(why)).contains(".self().self().ping() is queued");
    }

    @Test
    void theEndOfAPipelineThatHasHalted() {
        Office office = new Office();
        Desk desk = office.client.lookup("carol", Desk.class).dam();
        for (int call = 0; call < 66; call++) {
            desk = desk.self();
        }
        assertThat(kinds(office.why(desk.ping())))
                .as("the calls before it, on both sides of the halt")
                .filteredOn(kind -> kind == QUEUED)
                .hasSizeGreaterThan(10);
    }

    @Test
    void theLastOfManyTailCalls() {
        Office office = new Office();
        Promise<Long> result = office.bob.bounce(office.ann, 300, office.carol.dam());
        office.world.run(Duration.ofSeconds(15));
        Explanation why = office.why(result);
        assertThat(kinds(why)).containsExactly(RESULT, QUEUED, UNDECIDED, KEPT);
        assertThat(text(why)).contains("many tail calls");
    }

    @Test
    void theEndOfALongRowOfForwardersIsSearchedFor() {
        Office office = new Office();
        Promise<Long> result = office.bob.bounce(office.ann, 200, office.carol.dam());
        result.as(Desk.class).take(new byte[1]);
        office.world.run(Duration.ofSeconds(15)); // Until the last hop has been made.
        long startNanos = office.world.nowNanos();
        Explanation why = Why.explain(office.probe(), Office.name(result));
        assertThat(kinds(why)).containsExactly(RESULT, QUEUED, UNDECIDED, KEPT);
        assertThat(why.queuedFrames()).isEqualTo(1);
        // Walking the whole row would take 200 round trips between regions, which is 16 s.
        assertThat(Duration.ofNanos(office.world.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(6));
    }

    @Test
    void aLargeQueueIsNotRead() {
        Office office = new Office();
        Desk dam = office.bob.dam();
        IntStream.range(0, 200).forEach(_ -> dam.take(new byte[100_000]));
        Promise<Long> last = dam.ping();
        office.world.settle();
        Probe probe = office.probe();
        assertThat(kinds(Why.explain(probe, Office.name(last)))).containsExactly(RESULT, QUEUED, UNDECIDED, KEPT);
        assertThat(probe.rowsRead()).isLessThan(50);
    }

    @Test
    void aTimer() {
        Office office = new Office();
        Explanation why = office.why(office.bob.sleep());
        assertThat(kinds(why)).containsExactly(UNDECIDED, TIMER);
        assertThat(text(why))
                .contains(".wake(), which runs at "
                        + office.world.now().plus(Duration.ofDays(2)).toString().substring(0, 10));
    }

    @Test
    void aResolverInsideAQueuedMessage() {
        Office office = new Office();
        Explanation why = office.why(office.bob.delegate(office.carol.dam()));
        assertThat(kinds(why)).containsExactly(UNDECIDED, QUEUED, UNDECIDED, KEPT);
        assertThat(text(why)).contains(".accept()");
    }

    @Test
    void aResolutionOnABrokenLink() {
        Office office = new Office();
        Promise<Long> result = office.bob.delegate(office.carol);
        office.pause();
        office.part(1, 2);
        office.carol.answer(1);
        Explanation why = office.why(result);
        assertThat(kinds(why)).containsExactly(UNDECIDED, LINK);
        assertThat(text(why)).contains("the resolution through");
    }

    @Test
    void aClientsResolver() {
        Office office = new Office();
        Explanation why =
                office.why(office.bob.follow(office.client.<Long>newPromise().promise()));
        assertThat(kinds(why)).containsExactly(UNDECIDED, CONTINUATION, UNDECIDED, KEPT);
        assertThat(text(why)).contains("client \"teller\"", "it is connected");
    }

    @Test
    void aClientThatHasNotPublishedItsLabelAgain() {
        Office office = new Office();
        SimulatedClient worker = office.world.clientProcess("worker", "south", options -> options.named("worker"));
        Client first = worker.client();
        Desk desk = first.publish("desk", Desk.class, Office.slowObject(first, new CompletableFuture<>()));
        first.lookup("bob", Desk.class).keep(desk);
        office.pause();
        Client next = worker.restart();
        next.kernel();
        Promise<Long> result = office.bob.kept().ping();

        assertThat(text(office.why(result))).contains("waits for client \"worker\"", "to publish its label");

        next.publish("desk", Desk.class, Office.slowObject(next, new CompletableFuture<>()));
        assertThat(text(office.why(result))).contains("has been given to client \"worker\"");
    }

    @Test
    void aClientThatHasTheCallAndThenGoesAway() {
        Office office = new Office();
        SimulatedClient worker = office.world.clientProcess("worker", "south", options -> options.named("worker"));
        Desk desk = office.slowDesk(worker.client(), new CompletableFuture<>());
        worker.client().lookup("bob", Desk.class).keep(desk);
        office.pause();
        Promise<Long> result = office.bob.kept().ping();
        Explanation why = office.why(result);
        assertThat(kinds(why)).containsExactly(RESULT, CLIENT);
        assertThat(text(why)).contains("has been given to client \"worker\"", "1 open call");

        worker.crash();
        why = office.why(result);
        assertThat(text(why)).contains("is not connected, and its session ends at");
        assertThat(first(why, CLIENT).waitedMillis()).isBetween(4000L, 8000L);
    }

    @Test
    void aCallThatWaitsForAClientsNextProcess() {
        Office office = new Office();
        Client worker = office.world
                .clientProcess("worker", "south", options -> options.named("worker"))
                .client();
        Desk desk = worker.publish("desk", Desk.class, Office.slowObject(worker, new CompletableFuture<>()));
        worker.lookup("bob", Desk.class).keep(desk);
        worker.close();

        assertThat(text(office.why(office.bob.kept().ping()))).contains("waits to be given to client \"worker\"");
    }

    @Test
    void anInboxThatItsClientDoesNotRead() {
        Office office = new Office();
        SimulatedClient reader = office.world.clientProcess("reader", "south");
        Desk bob = reader.client().lookup("bob", Desk.class);
        Desk dam = bob.dam();
        List<Promise<Long>> results =
                IntStream.range(0, 8300).mapToObj(_ -> dam.ping()).toList();
        office.pause();
        reader.crash();
        office.bob.open(office.carol);
        Explanation why = office.why(results.getLast());
        assertThat(kinds(why)).endsWith(INBOX);
        assertThat(text(why)).contains("the answer is in the inbox of client", "is not connected");
    }

    @Test
    void aCallOnABrokenLink() {
        Office office = new Office();
        office.part(0, 2);
        Explanation why = office.why(office.carol.ping());
        assertThat(kinds(why)).containsExactly(RESULT, LINK);
        assertThat(text(why)).contains(".ping() is on the link from kernel 0 (east-0) to kernel 2 (south-0)");
        assertThat(first(why, LINK).waitedMillis()).isGreaterThan(4900L);
    }

    @Test
    void anAnswerOnABrokenLink() {
        Office office = new Office();
        Promise<Long> result = office.carol.stuck();
        office.pause();
        office.part(0, 2);

        office.bob.tell(office.carol, 1);
        Explanation why = office.why(result);
        assertThat(kinds(why)).endsWith(LINK);
        assertThat(text(why)).contains("the answer is on the link from kernel 2");
    }

    @Test
    void aSilentKernel() {
        Office office = new Office();
        office.world.leaderOf(2).crash();
        Explanation why = office.why(office.carol.ping());
        assertThat(kinds(why)).containsExactly(RESULT, LINK, SILENT);
        assertThat(why.silentKernels()).containsExactly(2);
    }

    @Test
    void aFence() {
        Office office = new Office();
        office.part(0, 2);
        office.carol.take(new byte[1]);
        Explanation why = office.why(office.bob.poke(office.carol));
        assertThat(kinds(why)).containsExactly(RESULT, FENCE, LINK);
        assertThat(text(why))
                .containsSubsequence(".ping() waits at the gate of kernel 2", ".take() is on the link from kernel 0");
        assertThat(first(why, FENCE).waitedMillis()).isGreaterThan(4500L);
    }

    @Test
    void aSeam() {
        Office office = new Office();
        Desk dam = office.bob.dam();
        Client other = office.world.client("west");
        Desk bob = other.await(other.lookup("bob", Desk.class));
        Desk carol = other.await(other.lookup("carol", Desk.class));
        office.pause();
        office.world
                .network()
                .freeze(
                        office.world.leaderOf(0).host(),
                        office.world.leaderOf(1).host());
        dam.take(new byte[1]);
        bob.open(carol);
        office.client.await(dam);
        Explanation why = office.why(dam.ping());
        assertThat(kinds(why)).containsExactly(RESULT, FENCE, SEAM, LINK);
        assertThat(text(why)).contains(".take() is on the link from kernel 0 to kernel 1");
    }

    @Test
    void pacingAndACut() {
        Office office = new Office(new Caps(16 << 10, 128 << 10, 1 << 30, 1, 1000));
        Promise<Void> room = office.bob.flood(office.carol.dam(), 20);
        assertThat(kinds(office.why(room))).containsExactly(UNDECIDED, BACKLOG, LINK);
        assertThat(kinds(office.why(office.bob.ping()))).containsExactly(RESULT, PACED, BACKLOG, LINK);
        assertThat(kinds(office.why(office.ann.flood(office.carol.spawn().dam(), 100))))
                .containsExactly(UNDECIDED, CUT, LINK);
    }

    @Test
    void twoContinuationsThatWaitForEachOther() {
        Office office = new Office();
        Promise<Long> bobs = office.bob.stuck();
        Promise<Long> carols = office.carol.stuck();
        office.bob.answerAfter(carols);
        office.carol.answerAfter(bobs);
        assertThat(kinds(office.why(bobs))).containsExactly(UNDECIDED, CONTINUATION, UNDECIDED, CONTINUATION, DEADLOCK);
    }

    @Test
    void aSettledPromiseAndOneThatNeverWas() {
        Office office = new Office();
        Promise<Long> kept = office.bob.ping();
        office.carol.file("settled", kept.as(Desk.class));
        assertThat(office.why(kept).state()).isEqualTo(Explanation.State.SETTLED);
        assertThat(Why.explain(office.probe(), Words.name(" Promise P2.999999\n", Names.Kind.PROMISE))
                        .state())
                .isEqualTo(Explanation.State.GONE);
    }
}
