package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.abandon.Site.Book;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Just as a client is shown a result, its kernel's leader is lost with all that it has yet to commit. So is the result's sender. */
class LostPreviewTest {
    interface Reader extends Remote {
        Promise<Void> ignore(Promise<List<String>> entries);

        Promise<List<String>> read(Promise<List<String>> entries);
    }

    static final class Clerk extends Durable<Void> implements Reader {
        @Override
        public Promise<Void> ignore(Promise<List<String>> entries) {
            return Promise.done();
        }

        @Override
        public Promise<List<String>> read(Promise<List<String>> entries) {
            return entries;
        }
    }

    private final World world = World.plan().spreadReplicas().mapOfThree().start();
    private final Site site = new Site(world);
    private final Client client = site.clientOn(2);
    private final Book lost = client.await(
            client.create("lost", Book.class, Blueprint.of(Site.Ledger.class).onKernel(7)));
    private final Reader reader = client.await(
            client.create("reader", Reader.class, Blueprint.of(Clerk.class).onKernel(3)));

    private final Book survivor = client.await(client.create(
            "survivor", Book.class, Blueprint.of(Site.Ledger.class).onKernel(3)));

    LostPreviewTest() {
        world.settle();
    }

    @Test
    void aClientOutlivesAReferenceThatOnlyAnAbandonedKernelCouldSendAgain() {
        Book shown = client.await(lost.another());
        loseTheLeaderAndTheSender();

        assertThat(site.failureOf(shown.write("later"))).isEqualTo("Abandoned");
        assertThat(client.await(reader.read(Promise.of(List.of("later"))))).containsExactly("later");
    }

    @Test
    void requestsThatUsedALostReferenceFailWithItsPromiseAndThoseBehindThemRun() {
        Book shown = client.await(lost.another());
        Promise<List<String>> called = shown.write("at once");
        var _ = survivor.keep(shown);
        Promise<List<String>> passed = survivor.writeKept("by another");
        Promise<List<String>> behind = survivor.write("behind");
        loseTheLeaderAndTheSender();

        assertThat(site.failureOf(called)).isEqualTo("Abandoned");
        assertThat(site.failureOf(passed)).isEqualTo("Abandoned");
        assertThat(client.await(behind)).containsExactly("behind");
    }

    @Test
    void aCopyThatTheClientHeldBeforeStillWorks() {
        client.await(lost.keep(survivor));
        world.settle();
        client.await(lost.kept());
        loseTheLeaderAndTheSender();

        assertThat(client.await(survivor.write("held"))).containsExactly("held");
        assertThat(client.await(
                        client.await(client.lookup("survivor", Book.class)).write("later")))
                .containsExactly("held", "later");
    }

    @Test
    void whileTheSenderIsAwayRequestsThatDoNotUseItsReferenceGoOn() {
        Book shown = client.await(lost.another());
        loseTheLeader();
        senders().forEach(SimulatedNode::pause);

        assertThat(client.await(survivor.write("meanwhile"))).containsExactly("meanwhile");
        Promise<List<String>> held = shown.write("held");
        world.run(Duration.ofSeconds(1));
        senders().forEach(SimulatedNode::resume);
        assertThat(client.await(held)).containsExactly("held");
    }

    @Test
    void aPlainResultKeepsItsValueWhenItIsPassedOnLater() {
        Promise<List<String>> shown = lost.write("first");
        client.await(shown);
        loseTheLeaderAndTheSender();

        assertThat(client.await(reader.read(shown))).containsExactly("first");
    }

    @Test
    void aResultThatWasPassedOnUnsettledKeepsItsValueWhenItIsPassedOnAgain() {
        Promise<List<String>> shown = lost.write("first");
        world.run(Duration.ofMillis(20));
        var _ = reader.ignore(shown);
        client.await(shown);
        loseTheLeaderAndTheSender();

        assertThat(client.await(reader.read(shown))).containsExactly("first");
    }

    @Test
    void aRepeatedKeyGetsTheResultThatItsFirstRequestWasShown() {
        client.await(client.once("key", () -> lost.write("first")));
        loseTheLeaderAndTheSender();

        assertThat(client.await(client.once("key", () -> lost.write("first")))).containsExactly("first");
    }

    @Test
    void aFailureKeepsItsTypeWhenItIsPassedOnLater() {
        Promise<List<String>> shown = lost.writeKept("it has kept no book");
        String type = site.failureOf(shown);
        loseTheLeaderAndTheSender();

        assertThat(site.failureOf(reader.read(shown))).isEqualTo(type).isNotEmpty();
    }

    @Test
    void aValueThatPassedItsLookupStandsThoughTheLookupBreaks() {
        String name = site.nameInShard(7);
        client.await(
                client.create(name, Book.class, Blueprint.of(Site.Ledger.class).onKernel(7)));
        client.await(client.lookup(name, Book.class).write("first"));
        world.settle();
        Book found = client.lookup(name, Book.class);
        Promise<List<String>> shown = found.write("shown");
        client.await(shown);
        assertThat(Promise.of(found).isSettled()).isFalse();
        loseTheLeaderAndTheSender();

        assertThat(client.await(reader.read(shown))).containsExactly("first", "shown");
        assertThat(site.failureOf(found.write("lost"))).isEqualTo("Abandoned");
    }

    /** With even seeds the sender survives, and every call must run. */
    @ParameterizedTest
    @MethodSource("seeds")
    void referencesThatAreShownUsedAndReleasedAtRandomKeepTheirOrder(int seed) {
        var dice = new SplittableRandom(seed);
        Book target = client.await(survivor.another());
        client.await(lost.keep(target));
        client.await(survivor.keep(target));
        if (dice.nextBoolean()) {
            client.release(target);
        }
        List<Promise<List<String>>> writes = new ArrayList<>();
        for (int round = dice.nextInt(1, 4); round > 0; round--) {
            List<Book> asked = Stream.generate(dice.nextInt(4) > 0 ? lost::kept : survivor::kept)
                    .limit(dice.nextInt(1, 4))
                    .toList();
            Book shown = asked.stream().map(client::await).toList().getLast();
            for (int use = dice.nextInt(4); use > 0; use--) {
                writes.add((dice.nextBoolean() ? shown : asked.getLast()).write("entry-" + writes.size()));
                var _ = survivor.another().keep(dice.nextBoolean() ? shown : asked.getFirst());
            }
            switch (dice.nextInt(3)) {
                case 0 -> client.release(shown);
                case 1 -> asked.forEach(client::release);
                default -> {}
            }
            world.run(Duration.ofMillis(dice.nextInt(60)));
        }
        if (seed % 2 == 0) {
            loseTheLeader();
        } else {
            loseTheLeaderAndTheSender();
        }

        List<String> failures = writes.stream().map(site::failureOf).toList();
        assertThat(failures).isSubsetOf(seed % 2 == 0 ? List.of("") : List.of("", "Abandoned", "Stranded"));
        assertThat(client.await(survivor.writeKept("last")))
                .filteredOn(entry -> !entry.equals("last"))
                .isEqualTo(IntStream.range(0, writes.size())
                        .filter(i -> failures.get(i).isEmpty())
                        .mapToObj(i -> "entry-" + i)
                        .toList());
        assertThat(client.await(client.await(survivor.kept()).write("after"))).endsWith("last", "after");
    }

    @Test
    void aReferenceToASurvivorThatWasShownStillWorks() {
        client.await(lost.keep(survivor));
        world.settle();
        Book shown = client.await(lost.kept());

        loseTheLeaderAndTheSender();

        assertThat(site.failureOf(shown.write("kept"))).isEmpty();
    }

    static IntStream seeds() {
        return IntStream.range(0, 12);
    }

    private void loseTheLeader() {
        SimulatedNode leader = world.leaderOf(2);
        world.network().block(List.of(leader.host()), world.hosts());
        leader.destroy();
    }

    private Stream<SimulatedNode> senders() {
        return Stream.of("east-1", "west-1", "south-1").map(world::node);
    }

    private void loseTheLeaderAndTheSender() {
        loseTheLeader();
        senders().forEach(SimulatedNode::destroy);
        site.amend(new MetadataChange.Abandon(List.of(1, 4, 7), ""));
        site.repair();
    }
}
