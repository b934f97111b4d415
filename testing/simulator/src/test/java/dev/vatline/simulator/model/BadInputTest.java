package dev.vatline.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Limits;
import dev.vatline.platform.Connection;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.simulator.model.Desk.Nest;
import dev.vatline.simulator.network.Host;
import dev.vatline.wire.session.FromClient;
import dev.vatline.wire.session.ToClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Whoever sends something bad gets a clear error, and the next call, theirs or anyone's, goes on as usual. */
class BadInputTest extends Offices {
    private static final Nest FLAT = new Nest(List.of());

    /** What a caller might wrongly believe of a {@link Desk}. */
    interface Mistaken extends Remote {
        Promise<Void> shred();

        Promise<Void> note(long notText);

        Promise<Void> noteAt(String onlyOne);

        Promise<Void> ring(String aStep);
    }

    private final Mistaken mistaken = client.lookup("west", Mistaken.class);

    @AfterEach
    void nobodyIsHarmed() {
        world.settle();
        long startNanos = world.nowNanos();
        assertThat(client.await(west.notes())).isEmpty();
        assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isEqualTo(Duration.ofMillis(80));
    }

    @Test
    void anUnknownMethod() {
        assertNotRun(mistaken.shred(), "UnknownMethod", "shred");
    }

    @Test
    void aStepIsNotAMethod() {
        assertNotRun(mistaken.ring("forged"), "UnknownMethod", "ring");
    }

    @Test
    void anArgumentOfTheWrongType() {
        assertNotRun(mistaken.note(7), "WrongType", "note");
    }

    @Test
    void tooFewArguments() {
        assertNotRun(mistaken.noteAt("south"), "WrongType", "noteAt");
    }

    @Test
    void aCallOnAResultThatIsNotCallable() {
        Failure failure = failureOf(west.id().as(Desk.class).note("lost"));

        assertThat(failure.certainty()).isEqualTo(Failure.Certainty.NOT_RUN);
        assertThat(failure.type()).isEqualTo("NotCallable");
    }

    @Test
    void anArgumentThatIsTooLarge() {
        assertThat(client.await(west.measure(new byte[Limits.VALUE_BYTES - 100], FLAT)))
                .isEqualTo(Limits.VALUE_BYTES - 100);

        assertThatThrownBy(() -> client.await(west.measure(new byte[Limits.VALUE_BYTES], FLAT)))
                .hasMessageContaining("16 MiB");
    }

    @Test
    void aResultThatIsTooLargeUndoesItsTurn() {
        Failure failure = failureOf(west.produce(Limits.VALUE_BYTES + 1));

        assertThat(failure.certainty()).isEqualTo(Failure.Certainty.THREW);
        assertThat(failure.message()).contains("16 MiB");
    }

    @Test
    void anArgumentThatIsTooDeep() {
        Nest nest = FLAT;
        for (int depth = 0; depth < 100_000; depth++) {
            nest = new Nest(List.of(nest));
        }
        Nest deep = nest;

        assertThatThrownBy(() -> client.await(west.measure(new byte[0], deep))).hasMessageContaining("nested");
    }

    @Test
    void aMalformedFrameEndsOnlyItsOwnConnection() {
        List<FromNode> heard = converse(new byte[] {1, 99, 3});

        assertThat(heard.getLast()).isInstanceOfSatisfying(FromNode.Refused.class, refused -> {
            assertThat(refused.cause()).isEqualTo(FromNode.Cause.MALFORMED);
            assertThat(refused.message()).contains("99");
        });
    }

    @Test
    void aRequestAfterAGapIsNotSaved() {
        List<FromNode> heard = converse(FromClient.encode(List.of(
                new FromClient.Attach("gap", false, 1, false, 0),
                new FromClient.Request(1, List.of(), null, null),
                new FromClient.Request(3, List.of(), null, null))));

        List<ToClient> answers = heard.stream()
                .flatMap(message -> message instanceof FromNode.Packet(byte[] bytes)
                        ? ToClient.decode(bytes).stream()
                        : List.<ToClient>of().stream())
                .toList();
        assertThat(answers).doesNotContain(new ToClient.Saved(3), new ToClient.Saved(2));
        assertThat(heard.getLast() instanceof FromNode.Refused || answers.getLast() instanceof ToClient.Ended)
                .as("the sender is told: %s %s", heard, answers)
                .isTrue();
    }

    private void assertNotRun(Promise<?> result, String type, String mention) {
        Failure failure = failureOf(result);

        assertThat(failure.certainty()).isEqualTo(Failure.Certainty.NOT_RUN);
        assertThat(failure.type()).isEqualTo(type);
        assertThat(failure.message()).contains(mention);
    }

    /** Sends one packet to the kernel that has the well-behaved client's session, and returns all that came back. */
    private List<FromNode> converse(byte[] packet) {
        world.settle();
        List<FromNode> heard = new ArrayList<>();
        SimulatedClient stranger = world.clientProcess("stranger", "east");
        int kernel = client.kernel();
        Connection connection = stranger.host()
                .dial(Host.addressOf(world.leaderOf(kernel).name()), stranger.loop(), new Connection.Listener() {
                    @Override
                    public void received(Connection from, byte[] bytes) {
                        heard.add(FromNode.decode(bytes));
                    }

                    @Override
                    public void closed(Connection from, String reason) {}
                });
        connection.send(new ToNode.Hello(ToNode.VERSION, "", World.TOKEN, 0).encode());
        connection.send(new ToNode.Attach(kernel).encode());
        connection.send(new ToNode.Packet(packet).encode());
        world.run(Duration.ofSeconds(1));
        return heard;
    }
}
