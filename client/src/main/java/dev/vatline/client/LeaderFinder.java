package dev.vatline.client;

import dev.vatline.base.MalformedException;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.ToNode;
import java.util.function.Function;
import java.util.function.IntConsumer;

/**
 * Asks another of the kernel's replicas who leads, again and again, while the session's own node is silent. The session keeps
 * its connection meanwhile, so a false alarm loses nothing.
 */
final class LeaderFinder implements Connection.Listener {
    private static final long GAP_STEP_NANOS = 5_000_000;

    private final Loop loop;
    private final KernelChoice route;
    private final IntConsumer leaders;
    private final Connection connection;
    private long gapNanos;
    private boolean isOver;

    LeaderFinder(
            Loop loop, Function<Connection.Listener, Connection> connect, KernelChoice route, IntConsumer leaders) {
        this.loop = loop;
        this.route = route;
        this.leaders = leaders;
        connection = connect.apply(this);
    }

    void end() {
        isOver = true;
        connection.close();
    }

    @Override
    public void received(Connection from, byte[] packet) {
        try {
            if (!isOver) {
                handle(FromNode.decode(packet));
            }
        } catch (MalformedException _) {
            end();
        }
    }

    @Override
    public boolean trusts(String node) {
        return route.trusts(node);
    }

    @Override
    public void closed(Connection from, String reason) {
        isOver = true;
    }

    private void handle(FromNode message) {
        if (message instanceof FromNode.Redirect(int leader)) {
            leaders.accept(leader);
        }
        if (message instanceof FromNode.Redirect || message instanceof FromNode.Welcome) {
            loop.schedule(gapNanos, this::ask);
            gapNanos += GAP_STEP_NANOS;
        }
    }

    private void ask() {
        if (!isOver) {
            connection.send(new ToNode.WhoLeads(route.kernel()).encode());
        }
    }
}
