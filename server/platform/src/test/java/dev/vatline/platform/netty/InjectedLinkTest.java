package dev.vatline.platform.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.platform.Connection;
import dev.vatline.platform.inject.Conditions;
import dev.vatline.platform.inject.ConditionsFile;
import dev.vatline.platform.inject.Injection;
import dev.vatline.platform.inject.Party;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class InjectedLinkTest extends TwoNodes {
    private static final Conditions APART = Conditions.NONE.withDelayMillis(5);

    @Test
    void delayJitterAndLossKeepEveryPacketInOrderAndTheCloseLast() throws Exception {
        Connection connection = dialUnder(APART.withJitterMillis(5).withLossPercent(1));
        Arrival arrival = arrival();
        for (int number = 0; number < 300; number++) {
            connection.send(numbered(number, 4 + number * 200));
            arrival.connection().send(numbered(number, 4 + number * 200));
        }
        for (int number = 0; number < 300; number++) {
            assertThat(numberOf(arrival.inbox().next())).isEqualTo(number);
            assertThat(numberOf(annHeard.next())).isEqualTo(number);
        }
        arrival.connection().send(numbered(300, 4));
        arrival.connection().close();
        assertThat(numberOf(annHeard.next())).isEqualTo(300);
        assertThat(annHeard.reason()).isEqualTo("closed by the other side");
    }

    @Test
    void theDiallersLastPacketCrossesBeforeItsClose() throws Exception {
        Connection connection = dialUnder(APART);
        connection.send(numbered(1, 4));
        connection.close();
        Arrival arrival = arrival();
        assertThat(numberOf(arrival.inbox().next())).isEqualTo(1);
        assertThat(arrival.inbox().reason()).isNotEmpty();
        assertThat(annHeard.reason()).isEqualTo("closed by this side");
    }

    @Test
    void aOneWayPartitionHoldsOneDirectionAndItsBacklogUntilItHeals() throws Exception {
        Connection connection = dialUnder(APART);
        Arrival arrival = arrival();
        set(APART.withOneWayPartition("east", "bob"));
        for (int number = 0; number < 20; number++) {
            connection.send(numbered(number, 1 << 20));
        }
        arrival.connection().send(numbered(-1, 4));
        assertThat(numberOf(annHeard.next())).isEqualTo(-1);
        assertThat(arrival.inbox().packets.poll(200, TimeUnit.MILLISECONDS)).isNull();
        assertThat(connection.backlogBytes()).isGreaterThan(10 << 20);

        set(APART);
        for (int number = 0; number < 20; number++) {
            assertThat(numberOf(arrival.inbox().next())).isEqualTo(number);
        }
    }

    @Test
    void aPartitionTowardTheDiallerPushesBackOnTheSender() throws Exception {
        dialUnder(APART);
        Arrival arrival = arrival();
        set(APART.withOneWayPartition("bob", "any"));
        for (int number = 0; number < 60; number++) {
            arrival.connection().send(numbered(number, 1 << 20));
        }
        assertThat(annHeard.packets.poll(400, TimeUnit.MILLISECONDS)).isNull();
        assertThat(arrival.connection().backlogBytes()).isGreaterThan(1 << 20);

        set(Conditions.NONE);
        for (int number = 0; number < 60; number++) {
            assertThat(numberOf(annHeard.next())).isEqualTo(number);
        }
    }

    private Connection dialUnder(Conditions conditions) throws Exception {
        set(conditions);
        listen(collecting());
        return new NettyNetwork(ann, new Injection(folder.resolve("conditions"), "ann", "east"), handshakes)
                .dial(address, annLoop, annHeard);
    }

    private void set(Conditions conditions) throws Exception {
        new ConditionsFile(Map.of(address, new Party("bob", "west")), conditions, false)
                .write(folder.resolve("conditions"));
    }
}
