package dev.vatline.simulator.client;

import static dev.vatline.api.Failure.Certainty.THREW;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.client.TypeToken;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A key's result can be read without repeating its request. */
class ResultOfTest extends ClientTestBase {
    private final Client operator = world.client("south");
    private final Desk ann = desk(operator, "ann", WEST);
    private final SimulatedClient process = world.clientProcess("feed", "east", options -> options.named("feed"));
    private Client client = process.client();

    @Test
    void aRetryThatCannotBeComparedCanFetchItsResult() {
        client.await(client.once("key", this::listenAndList));
        client = process.restart();

        assertFails(() -> client.await(client.once("key", this::listenAndList)), UNKNOWN, "KeyReused");
        assertThat(client.await(client.resultOf("key", new TypeToken<List<Long>>() {})))
                .containsExactly(1L);
        world.skip(Duration.ofDays(2));
        assertFails(() -> client.await(client.resultOf("key", Long.class)), UNKNOWN, "NoSuchKey");
    }

    @Test
    void resultOfWaitsForAResultThatHasNotSettled() {
        var _ = client.once("key", () -> find().pending());
        client.awaitSaved();
        client = process.restart();

        Promise<Long> result = client.resultOf("key", Long.class);
        world.run(Duration.ofSeconds(2));
        operator.await(ann.decide(7));

        assertThat(client.await(result)).isEqualTo(7);
    }

    @Test
    void callsOnItFollowTheFirstRequestsCalls() {
        var _ = client.once("key", () -> {
            Desk made = find().another();
            made.tell(1);
            return made;
        });

        assertThat(client.await(
                        client.resultOf("key", Desk.class).as(Desk.class).note(2)))
                .isEqualTo(2);
    }

    @Test
    void resultOfGivesTheFirstRequestsFailureAndNoFailureIsListedTwice() {
        Desk first = client.once("key", () -> find().refuse());
        assertFails(() -> client.await(first), THREW, "Refusal");

        assertFails(() -> client.await(client.resultOf("key", Desk.class)), THREW, "Refusal");
        client.close();
        world.settle();
        assertThat(world.census().failures()).isZero();
    }

    @Test
    void askingSavesNoKeyAndAnotherSessionsKeyIsNotFound() {
        operator.await(operator.once("key", () -> ann.note(1)));

        assertFails(() -> client.await(client.resultOf("key", Integer.class)), UNKNOWN, "NoSuchKey");
        client.awaitSaved();

        assertThat(client.await(client.once("key", () -> find().note(2)))).isEqualTo(2);
        world.skip(Duration.ofDays(2));
        world.assertTablesEmpty();
    }

    @Test
    void resultOfNeedsVersionSix() {
        World old = World.plan().regions("east").clusterVersion(Versions.V5).start();
        Client early = old.client("east");
        Desk desk = desk(early, "bob", 0);
        early.await(early.once("key", () -> desk.note(1)));
        assertFails(() -> early.await(early.resultOf("key", Integer.class)), UNKNOWN, "UnsupportedFeature");

        old.await(old.operator("east").ask(new AdminRequest.Amend(new MetadataChange.Raise(Versions.V6))));
        old.run(Duration.ofSeconds(2));

        assertThat(early.await(early.resultOf("key", Integer.class))).isOne();
    }

    private Promise<List<Long>> listenAndList() {
        Desk desk = find();
        var _ = desk.listen(number -> Promise.of(number + client.kernel()));
        desk.tell(1);
        return desk.notes();
    }

    private Desk find() {
        return client.lookup("ann", Desk.class);
    }
}
