package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.THREW;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Deferred;
import dev.vatline.api.Directory;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.Census;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.wire.Trace;
import dev.vatline.wire.session.FromClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CallsTest extends ClientTestBase {
    private final Client client = world.client("east");
    private final Desk west = desk(client, "west", WEST);

    @AfterEach
    void closingLeavesNothing() {
        client.close();
        world.assertTablesEmpty();
        assertThat(world.census().sessions()).isZero();
    }

    @Test
    void aChainTakesOneTripWhetherOrNotItIsSentTogether() {
        Desk south = desk(client, "south", SOUTH);
        client.await(west.setNext(south));
        client.await(south.setNext(west));
        Supplier<Desk> chain = () -> {
            Desk end = west;
            for (int hop = 0; hop < 10; hop++) {
                end = end.next();
            }
            return end;
        };
        client.await(chain.get());

        assertThat(millisFor(() -> assertThat(client.await(chain.get())).isEqualTo(west)))
                .isBetween(440.0, 484.0);
        Desk end = client.together(chain);
        assertThat(millisFor(() -> client.await(end))).isBetween(440.0, 484.0);
        assertThat(millisFor(() -> client.await(end.note(1)))).isBetween(80.0, 92.0);
    }

    @Test
    void futuresCompleteInOrder() {
        List<Integer> seen = new ArrayList<>();
        CompletableFuture<?> last = null;
        for (long number : upTo(1000)) {
            last = client.future(west.note(number)).thenAccept(seen::add);
        }
        world.await(last);
        assertThat(seen).hasSize(1000).isSorted();
    }

    @Test
    void aFailureSaysWhetherTheCallRan() {
        Desk refused = west.refuse();
        Promise<Integer> behind = refused.note(1);

        assertFails(() -> client.await(refused), THREW, "Refusal");
        assertFails(() -> client.await(behind), NOT_RUN, "Refusal");
        assertFails(() -> client.await(refused.note(2)), NOT_RUN, "Refusal");
        assertThat(client.future(behind)).isCompletedExceptionally();
    }

    @Test
    void aBlockKeepsOnlyWhatItReturnsButCarriesFailuresThroughTheRest() {
        List<Desk> inner = new ArrayList<>();
        List<Promise<Integer>> kept = client.together(() -> {
            inner.add(west.another());
            return List.of(inner.getFirst().note(1), west.refuse().another().note(2));
        });

        assertThat(client.await(kept.get(0))).isEqualTo(1);
        assertFails(() -> client.await(kept.get(1)), NOT_RUN, "Refusal");
        assertThatThrownBy(() -> inner.getFirst().note(3)).hasMessageContaining("did not return it");
    }

    @Test
    void aBlockThatThrowsSendsNothing() {
        assertThatThrownBy(() -> client.together(() -> {
                    west.tell(1);
                    return client.await(west.another());
                }))
                .hasMessageContaining("await cannot be used in a block");

        assertThat(client.await(west.notes())).isEmpty();
    }

    @Test
    void aSettledResultLeavesTheKernelAndCanStillBePassed() {
        world.run(Duration.ofSeconds(1));
        long settledBefore = world.kernel(client.kernel()).census().settledPromises();
        Promise<Long> result = west.pending();
        client.await(west.decide(7));
        client.await(result);
        world.run(Duration.ofSeconds(1));
        Census census = world.kernel(client.kernel()).census();
        assertThat(census.settledPromises()).isEqualTo(settledBefore);
        assertThat(census.promiseEntries()).isZero();

        assertThat(client.await(west.echo(result))).isEqualTo(7);
        Promise<Long> returned = client.await(west.wrap(result)).getFirst();
        assertThat(returned.get()).isEqualTo(7);
    }

    @Test
    void promisesAreDecidedByTheClientOrByWhoeverGetsTheResolver() {
        Deferred<Long> own = client.newPromise();
        Deferred<Long> handedOver = client.newPromise();
        Deferred<Long> rejected = client.newPromise();
        Promise<Long> echoed = west.echo(own.promise());
        Promise<Long> inside = client.await(west.wrap(own.promise())).getFirst();
        assertThat(inside).isEqualTo(own.promise());

        own.resolver().resolve(1L);
        var _ = west.resolve(handedOver.resolver(), 2);
        rejected.resolver().reject(new Refusal("no"));

        assertThat(client.await(echoed)).isEqualTo(1);
        assertThat(client.await(inside)).isEqualTo(1);
        assertThat(client.await(handedOver.promise())).isEqualTo(2);
        assertFails(() -> client.await(west.echo(rejected.promise())), THREW, "Refusal");
    }

    @Test
    void aTimeoutCancelsNothing() {
        Promise<Long> slow = west.pending();
        assertFails(() -> client.await(slow, Duration.ofSeconds(1)), UNKNOWN, "Timeout");

        var _ = west.decide(3);
        assertThat(client.await(slow, Duration.ofSeconds(1))).isEqualTo(3);
    }

    @Test
    void aSendIsSavedInTheClientsRegionLongBeforeItRuns() {
        Promise<Integer> result = west.note(1);

        assertThat(millisFor(client::awaitSaved)).isBetween(0.1, 20.0);
        assertThat(result.isSettled()).isFalse();
    }

    @Test
    void releasingFreesTheObjectAfterItsCallsHaveRun() {
        world.settle();
        long before = world.census().objects();
        Desk made = west.another();
        client.await(made);
        Promise<Integer> last = made.note(1);
        client.release(made);

        assertThat(client.await(last)).isEqualTo(1);
        assertThatThrownBy(() -> made.note(2)).hasMessageContaining("released");
        world.run(Duration.ofSeconds(2));
        assertThat(world.census().objects()).isEqualTo(before);
    }

    @Test
    void aReleaseThatCrossesANewCopyDoesNoHarm() {
        client.await(west.setNext(west.another()));
        for (int round = 0; round < 50; round++) {
            Desk copy = client.await(west.next());
            Desk again = west.next();
            world.run(Duration.ofMillis(round));
            client.release(copy);
            assertThat(client.await(client.await(again).note(round))).isEqualTo(round + 1);
        }
    }

    @Test
    void aRequestThatTheKernelRefusesFailsAloneAndIsNotCalledSaved() {
        Desk host = Promise.of(client.frontDesk()).as(Desk.class);
        Promise<Integer> before = west.note(0);
        Promise<Integer> refused = client.together(() -> {
            var _ = west.setNext(host);
            return west.note(-1);
        });
        Promise<Integer> after = west.note(1);

        assertFails(client::awaitSaved, NOT_RUN, "IllegalAct");
        assertFails(() -> client.await(refused), NOT_RUN, "IllegalAct");
        assertThat(List.of(client.await(before), client.await(after))).containsExactly(1, 2);
        client.awaitSaved();
    }

    @Test
    void aTraceCoversOnlyItsBlock() {
        List<Trace> traces = new ArrayList<>();
        world.run(Duration.ofSeconds(1));
        world.network().tap((from, _, packet) -> {
            if (from.name().startsWith("client") && ToNode.decode(packet) instanceof ToNode.Packet(byte[] bytes)) {
                for (FromClient message : FromClient.decode(bytes)) {
                    if (message instanceof FromClient.Request request) {
                        traces.add(request.trace());
                    }
                }
            }
        });

        var _ = client.traced("00-0000000000000001f000000000000002-0000000000000003-01", () -> west.note(1));
        west.tell(2);
        client.awaitSaved();

        assertThat(traces).containsExactly(new Trace(1, 0xf000_0000_0000_0002L, 3, 1), null);
        assertThatThrownBy(() -> client.traced("00-12", west::notes)).hasMessageContaining("traceparent");
    }

    @Test
    void vatsAreListedAndEnded() {
        desk(client, "west-2", WEST);
        assertThat(client.await(client.list("west", "", 10)))
                .extracting(Directory.Entry::name)
                .containsExactly("west", "west-2");

        client.await(client.end("west-2"));

        assertFails(() -> client.await(client.lookup("west-2", Desk.class).note(1)), NOT_RUN, "NoSuchVat");
    }

    @Test
    void aReferenceOfAnotherClientIsRefused() {
        try (Client other = world.client("east")) {
            Desk theirs = other.lookup("west", Desk.class);
            assertThatThrownBy(() -> west.setNext(theirs)).hasMessageContaining("another client");
        }
    }

    enum Old {
        OPEN
    }

    interface OldLight extends Remote {
        Promise<Old> show(String state);
    }

    interface Light extends Remote {
        Promise<String> show(String state);
    }

    @Test
    void aResultThatOnlyANewerVersionCouldReadIsAFailure() {
        OldLight light = Promise.of(client.export(Light.class, Promise::of)).as(OldLight.class);
        assertThat(client.await(light.show("OPEN"))).isEqualTo(Old.OPEN);
        Promise<Old> newer = light.show("FROZEN");
        assertFails(() -> client.await(newer), Failure.Certainty.UNKNOWN, "UnreadableResult");
        assertThat(client.future(newer).exceptionNow())
                .isInstanceOf(Failure.class)
                .hasMessageContaining("FROZEN");
    }
}
