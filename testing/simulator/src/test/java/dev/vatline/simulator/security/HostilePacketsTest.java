package dev.vatline.simulator.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Probe;
import dev.vatline.wire.Act;
import dev.vatline.wire.Trace;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.FromClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Well-formed packets that no real client makes harm only their sender. */
class HostilePacketsTest {
    private final World world = World.plan().regions("east").start();

    @ParameterizedTest
    @ValueSource(ints = {Integer.MAX_VALUE, Integer.MAX_VALUE - 1, Integer.MIN_VALUE, -1})
    void noTraceStopsALink(int depth) {
        Trace trace = new Trace(-1, Long.MIN_VALUE, Long.MAX_VALUE, 0xFF, depth);
        Act send = new Act.Send(Names.host(1), Value.EMPTY, Names.NONE);

        Probe probe = send(List.of(new FromClient.Request(1, List.of(send), null, trace), new FromClient.Leave()));

        assertThat(probe.last()).isInstanceOf(FromNode.Packet.class);
        world.assertTablesEmpty();
    }

    @Test
    void aPacketOfTooManyMessagesIsRefused() {
        FromNode.Refused refusal =
                send(Collections.nCopies(50_000, new FromClient.Acknowledge(0))).refusal();

        assertThat(refusal.message()).contains("more than 32768 messages");
    }

    @Test
    void aPacketOfTooManyActsIsRefused() {
        List<Act> acts = Collections.nCopies(Limits.TURN_ACTS, new Act.Release(Names.NONE, 1));

        FromNode.Refused refusal = send(Collections.nCopies(3, new FromClient.Request(1, acts, null, null)))
                .refusal();

        assertThat(refusal.message()).contains("more than 200000 acts");
    }

    /** A name takes two bytes in the packet, and eight in memory. */
    @Test
    void aPacketOfTooManyNamesIsRefused() {
        Act send = new Act.Send(Names.host(0), new Value(new byte[0], new long[11_000_000]), Names.NONE);

        FromNode.Refused refusal = send(List.of(new FromClient.Request(1, List.of(send), null, null)))
                .refusal();

        assertThat(refusal.message()).contains("more memory");
    }

    private Probe send(List<FromClient> messages) {
        world.runUntil(() -> world.leaderOf(0) != null);
        Probe probe = Probe.client(world, world.leaderOf(0).name(), World.TOKEN)
                .send(new ToNode.Attach(0).encode())
                .send(packet(List.of(new FromClient.Attach("raw", false, 1, false, 0))));
        world.run(Duration.ofSeconds(1));
        probe.send(packet(messages));
        world.run(Duration.ofSeconds(2));
        return probe;
    }

    private static byte[] packet(List<FromClient> messages) {
        return new ToNode.Packet(FromClient.encode(messages)).encode();
    }
}
