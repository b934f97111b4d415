package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.errorOf;
import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Line;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.store.Restored;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.FromClient;
import dev.vatline.wire.session.ToClient;
import dev.vatline.wire.session.ToClientReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One session's connections, which the test drives itself, so that it can fail to read, answer or acknowledge. */
class ConnectionsTest {
    private final MemoryRows rows = new MemoryRows();
    private final Map<Long, List<ToClient>> heard = new HashMap<>();
    private final Map<Long, ToClientReader> readers = new HashMap<>();
    private Kernel kernel;
    private long nowMillis;
    private long requests;
    private long serial;
    private int largestPacketBytes;

    ConnectionsTest() {
        open();
        attach(1, false, 0);
        serial = events(Event.Lease.class).getFirst().firstSerial();
    }

    @Test
    void aClientThatAcknowledgesNothingIsGivenOnlyAWindowOfResultsInPacketsOfBoundedSize() {
        for (int call = 0; call < 40; call++) {
            long result = fresh(Names.Kind.PROMISE);
            request(new Act.Send(Names.host(0), value("large"), result), new Act.Keep(result));
        }
        assertThat(events(Event.Told.class)).hasSizeBetween(8, 20);

        while (events(Event.Told.class).size() < 40) {
            int before = events(Event.Told.class).size();
            acknowledge();
            assertThat(events(Event.Told.class)).hasSizeGreaterThan(before);
        }
        assertThat(largestPacketBytes).isLessThan(2 << 20);
    }

    @Test
    void aClientThatAnswersNothingIsGivenOnlyAWindowOfCallsAndAnotherForEachAnswer() {
        long object = fresh(Names.Kind.OBJECT);
        request(new Act.MakeObject(object), new Act.Keep(object));
        for (int call = 0; call < 30; call++) {
            request(new Act.Send(object, padded("m", 1 << 20), Names.NONE));
            acknowledge();
        }
        List<Event.Deliver> first = events(Event.Deliver.class);
        assertThat(first).hasSizeBetween(8, 20);

        request(new Act.Answer(first.getFirst().call(), Outcome.Data.NOTHING));
        assertThat(events(Event.Deliver.class)).hasSize(first.size() + 1);
    }

    @Test
    void ofTwoConnectionsOfOneProcessTheLaterWinsWhicheverAttachesFirst() {
        kernel.clientConnected(2, Line.PRINCIPAL);
        attach(3, true, 0);
        say(2, new FromClient.Attach("s", true, 1, true, 0));

        assertThat(heard.get(1L).getLast()).isEqualTo(new ToClient.Displaced());
        assertThat(heard.get(2L)).containsExactly(new ToClient.Displaced());
        assertThat(heard.get(3L)).startsWith(new ToClient.Attached(0)).doesNotContain(new ToClient.Displaced());
    }

    @Test
    void aClientThatHasSeenMoreThanItsKernelIsToldThatHistoryWasLost() {
        attach(2, true, events(Event.class).size() + 1);

        assertThat(((ToClient.Ended) heard.get(2L).getLast()).reason()).contains("lost history");
    }

    @Test
    void aRestoredLastingSessionGetsAWholeLifetimeAndNoMore() {
        long lifeMillis = Settings.DEFAULT.lastingSessionMillis();
        rows.insert(Restored.row(0).key(), Restored.row(0).value());
        open();

        kernel.setTime(lifeMillis - 1, lifeMillis - 1);
        finish();
        assertThat(kernel.census().sessions()).isOne();
        kernel.setTime(lifeMillis, lifeMillis);
        finish();
        assertThat(kernel.census().sessions()).isZero();
    }

    @Test
    void aCallOnAnObjectThatItsHomeHasLostFailsAndIsCounted() {
        long object = fresh(Names.Kind.OBJECT);
        long result = fresh(Names.Kind.PROMISE);
        request(new Act.MakeObject(object), new Act.Keep(object));
        rows.all().stream().filter(row -> row.key()[0] == Space.EXPORTS.code()).forEach(row -> rows.delete(row.key()));
        open();
        heard.clear();
        attach(1, true, 0);
        request(new Act.Send(object, value("m"), result), new Act.Keep(result));

        assertThat(errorOf(events(Event.Told.class).getFirst().outcome())).isEqualTo("NoSuchTarget");
        assertThat(kernel.census().anomalies()).isPositive();
    }

    private void open() {
        kernel =
                Kernel.open(0, rows, _ -> new Turn(List.of(), new Outcome.Data(padded("", 600_000))), Settings.DEFAULT);
        setTime(0);
    }

    private long fresh(Names.Kind kind) {
        return Names.of(0, serial++, kind);
    }

    private void attach(long connection, boolean resume, long eventsSeen) {
        kernel.clientConnected(connection, Line.PRINCIPAL);
        say(connection, new FromClient.Attach("s", true, 1, resume, eventsSeen));
    }

    private void request(Act... acts) {
        say(1, new FromClient.Request(++requests, List.of(acts), null, null));
    }

    private void acknowledge() {
        say(1, new FromClient.Acknowledge(events(Event.class).size()));
    }

    private void say(long connection, FromClient message) {
        kernel.receiveFromClient(connection, FromClient.encode(List.of(message)));
        finish();
    }

    /** The parts of large events are spread over seals, a few milliseconds apart. */
    private boolean awaitParts() {
        long waitMillis = kernel.millisUntilDue();
        if (waitMillis <= 2) {
            setTime(nowMillis + waitMillis);
        }
        return waitMillis <= 2 && kernel.shouldSeal();
    }

    private void setTime(long millis) {
        nowMillis = millis;
        kernel.setTime(millis, millis);
    }

    private void finish() {
        for (boolean more = true; more; more |= kernel.shouldSeal() || awaitParts()) {
            more = kernel.work(1000);
            for (Output output : kernel.seal()) {
                Output.ForClient packet = (Output.ForClient) output;
                largestPacketBytes = Math.max(largestPacketBytes, packet.packet().length);
                heard.computeIfAbsent(packet.connection(), _ -> new ArrayList<>())
                        .addAll(readers.computeIfAbsent(packet.connection(), _ -> new ToClientReader())
                                .read(packet.packet()));
            }
        }
    }

    private <E extends Event> List<E> events(Class<E> type) {
        return heard.get(1L).stream()
                .flatMap(message ->
                        message instanceof ToClient.Numbered numbered ? Stream.of(numbered.event()) : Stream.empty())
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
