package dev.vatline.simulator.node;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Loop;
import dev.vatline.platform.Peer;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import java.util.ArrayList;
import java.util.List;

/** A bare connection to a node, for saying what no real client or node would. */
public final class Probe implements Connection.Listener {
    private final World world;
    private final Host host;
    private final Connection connection;
    private final List<byte[]> heard = new ArrayList<>();
    private boolean isClosed;

    public Probe(World world, String node, Peer identity) {
        this.world = world;
        String name = "probe-" + world.hosts().size();
        String region = world.node(node).host().region();
        Loop loop = world.clientProcess(name, region).loop();
        host = world.network().addHost(name + "-bare", region, identity);
        connection = host.dial(Host.addressOf(node), loop, this);
    }

    /** A client that has said hello, and has been answered. */
    public static Probe client(World world, String node, String token) {
        Probe probe = new Probe(world, node, new Peer.Client());
        probe.send(new ToNode.Hello(ToNode.VERSION, "", token, 0).encode());
        world.runUntil(() -> !probe.heard.isEmpty() && !(probe.last() instanceof FromNode.Pong));
        return probe;
    }

    public Probe send(byte[] packet) {
        connection.send(packet);
        return this;
    }

    public AdminReply ask(AdminRequest request) {
        heard.clear();
        send(new ToNode.Administer(1, request.encode()).encode());
        world.runUntil(() -> !heard.isEmpty());
        return AdminReply.decode(((FromNode.Administered) last()).reply());
    }

    public Host host() {
        return host;
    }

    public boolean isClosed() {
        return isClosed;
    }

    public FromNode last() {
        return FromNode.decode(heard.getLast());
    }

    /** Waits for the node to close the connection, and returns the last thing that it said. */
    public byte[] lastWords() {
        world.runUntil(() -> isClosed);
        return heard.getLast();
    }

    public FromNode.Refused refusal() {
        return (FromNode.Refused) FromNode.decode(lastWords());
    }

    @Override
    public void received(Connection from, byte[] packet) {
        heard.add(packet);
    }

    @Override
    public void closed(Connection from, String reason) {
        isClosed = true;
    }
}
