package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.THREW;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ObjectsTest extends ClientTestBase {
    private record Heard(long number, UUID call) {}

    private final Client operator = world.client("south");
    private final Desk desk = desk(operator, "desk", WEST);
    private final SimulatedClient process = world.clientProcess("feed", "east", options -> options.named("feed"));
    private final Client client = process.client();
    private final Desk clientsDesk = client.lookup("desk", Desk.class);

    @Test
    void callsArriveInOrderAndTheirOutcomesGoBack() {
        List<Long> heard = new ArrayList<>();
        client.await(clientsDesk.listen(number -> {
            if (number < 0) {
                throw new Refusal("negative");
            }
            heard.add(number);
            return Promise.of(2 * number);
        }));

        List<Promise<Long>> answers = upTo(300).stream().map(desk::announce).toList();

        assertThat(operator.await(answers.getLast())).isEqualTo(598);
        assertThat(heard).isEqualTo(upTo(300));
        assertFails(() -> operator.await(desk.announce(-1)), THREW, "Refusal");
        world.assertTablesEmpty();
    }

    @Test
    void anObjectKeepsItsIdentityAfterTheClientLetsItsReferenceGo() {
        Desk.Listener listener = Promise::of;
        Desk.Listener reference = client.export(Desk.Listener.class, listener);
        client.await(clientsDesk.listen(reference));
        assertThat(client.await(clientsDesk.listener())).isEqualTo(reference);
        assertThat(client.await(reference)).isEqualTo(listener);
        client.release(reference);
        world.run(Duration.ofSeconds(1));

        assertThat(operator.await(desk.announce(4))).isEqualTo(4);
        assertThat(client.await(clientsDesk.listen(listener))).isTrue();
    }

    interface Editor extends Desk.Listener {
        default void erase() {}
    }

    @Test
    void anObjectThatIsExportedCannotBeExportedAgainWithFewerMethods() {
        Editor editor = Promise::of;
        Editor whole = client.export(Editor.class, editor);

        assertThatThrownBy(() -> client.export(Desk.Listener.class, editor))
                .hasMessageContaining("already exported as Editor");
        assertThatThrownBy(() -> client.export(Desk.Listener.class, whole)).hasMessageContaining("cannot be narrowed");
    }

    @Test
    void anObjectCanBePassedAgainWhileItIsBeingCollected() {
        Desk.Listener listener = Promise::of;
        for (int millis = 0; millis < 600; millis += 7) {
            client.await(clientsDesk.listen(listener));
            assertThat(client.await(clientsDesk.announce(millis))).isEqualTo(millis);
            client.release(listener);
            client.await(clientsDesk.forgetListener());
            world.run(Duration.ofMillis(millis));
        }
        world.assertTablesEmpty();
    }

    @Test
    void aRestartedProcessGetsTheUnansweredCallsAgainInOrderWithTheSameIds() {
        List<Heard> before = new ArrayList<>();
        client.await(clientsDesk.listen(client.publish("listener", Desk.Listener.class, number -> {
            before.add(new Heard(number, client.callId()));
            return number < 5 ? Promise.of(number) : client.promise(new CompletableFuture<>());
        })));
        List<Promise<Long>> answers =
                new ArrayList<>(upTo(10).stream().map(desk::announce).toList());
        world.run(Duration.ofSeconds(1));
        process.crash();
        answers.add(desk.announce(10));
        world.run(Duration.ofSeconds(1));

        Client next = process.restart();
        world.run(Duration.ofSeconds(1));
        List<Heard> after = new ArrayList<>();
        next.publish("listener", Desk.Listener.class, number -> {
            after.add(new Heard(number, next.callId()));
            return next.promise(CompletableFuture.completedFuture(number));
        });

        assertThat(answers.stream().map(operator::await)).isEqualTo(upTo(11));
        assertThat(after).hasSize(6).startsWith(before.subList(5, 10).toArray(Heard[]::new));
        assertThat(before).extracting(Heard::call).doesNotHaveDuplicates();
        world.assertTablesEmpty();
    }

    @Test
    void anUnansweredCallOnAnObjectWithNoLabelHasAnUnknownOutcomeAfterARestart() {
        client.await(clientsDesk.listen(_ -> client.promise(new CompletableFuture<>())));
        Promise<Long> answer = desk.announce(1);
        world.run(Duration.ofSeconds(1));

        process.restart();

        assertFails(() -> operator.await(answer), UNKNOWN, "NoSuchObject");
    }

    @Test
    void aStandbyInAnotherRegionTakesTheSessionOver() {
        client.await(clientsDesk.listen(client.publish("listener", Desk.Listener.class, _ -> Promise.of(1L))));
        Promise<Long> outstanding = clientsDesk.pending();
        client.awaitSaved();

        Client standby = world.clientProcess("standby", "south", options -> options.named("feed"))
                .client();
        standby.publish("listener", Desk.Listener.class, _ -> Promise.of(2L));

        assertFails(() -> client.await(outstanding), UNKNOWN, "SessionEnded");
        assertThat(world.await(client.ended()).type()).isEqualTo("SessionEnded");
        assertThat(operator.await(desk.announce(0))).isEqualTo(2);
    }

    @Test
    void aKeyMakesARequestRunOnceHoweverOftenItsProcessDies() {
        Client current = client;
        for (int micros = 0; micros < 8000; micros += 500) {
            Desk target = current.await(current.lookup("desk", Desk.class));
            long number = micros / 500;
            var _ = current.once("note-" + number, () -> target.note(number));
            world.run(Duration.ofNanos(micros * 1000L));
            current = process.restart();
            Desk again = current.lookup("desk", Desk.class);

            assertThat(current.await(current.once("note-" + number, () -> again.note(number))))
                    .isEqualTo(number + 1);
        }
        assertThat(operator.await(desk.notes())).isEqualTo(upTo(16));
    }

    @Test
    void aSkippedRequestDoesNotLoseTheObjectsThatItMentions() {
        client.await(client.once("key", () -> clientsDesk.listen(_ -> Promise.of(1L))));
        Desk.Listener second = _ -> Promise.of(2L);
        assertFails(() -> client.await(client.once("key", () -> clientsDesk.listen(second))), NOT_RUN, "KeyReused");
        assertThat(operator.await(desk.announce(0))).isEqualTo(1);

        client.await(clientsDesk.listen(second));
        assertThat(operator.await(desk.announce(0))).isEqualTo(2);
    }

    @Test
    void aStageCanCompleteInsideABlockOfCalls() {
        Client caller = world.client("east");
        Desk echoing = desk(caller, "echoing", WEST);
        var stage = new CompletableFuture<Long>();
        Promise<Long> unrelated = echoing.echo(caller.promise(stage));

        Promise<Long> echoed =
                caller.together(() -> echoing.echo(caller.promise(CompletableFuture.completedFuture(7L))));
        assertThatThrownBy(() -> caller.together(() -> {
                    stage.complete(8L);
                    throw new IllegalStateException("no");
                }))
                .hasMessage("no");

        assertThat(List.of(caller.await(echoed), caller.await(unrelated))).containsExactly(7L, 8L);
    }
}
