package dev.vatline.simulator.fuzz;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.base.Rows;
import dev.vatline.client.Client;
import dev.vatline.kernel.Caps;
import dev.vatline.kernel.Settings;
import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Packets;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.ahead.Briefing;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.Releases;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.bank.Account;
import dev.vatline.simulator.bank.Ledger;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Real traffic for the fuzzer to start from: the kernels at one moment, and what kernel 0 was sent next. */
final class Recording {
    static final List<String> REGIONS = List.of("east", "west", "south");

    /** The sender of an {@link Arrival} that is not another kernel. */
    static final int CLIENT = 0;

    /** An object of a client's. */
    interface Echo extends Remote {
        Promise<Echo> repeat(Echo other);
    }

    record Arrival(int sender, byte[] packet) {}

    /** So low that every call is charged, and some sources are slowed. */
    static final Settings SETTINGS = Settings.DEFAULT.with(new Caps(512, 1 << 20, 1 << 20, 1 << 20, 1_000));

    private final World world = World.plan()
            .nodesPerRegion(1)
            .spreadReplicas()
            .logTuning(LogTuning.TINY)
            .settings(SETTINGS)
            .start();
    private final Map<String, byte[]> packetsByForm = new LinkedHashMap<>();
    private final List<Arrival> arrivals = new ArrayList<>();
    private final List<List<Rows.Row>> rows;
    private final long wallMillis;

    /** The work is done by a client of kernel 0, or by one of another kernel. */
    Recording(boolean isOwnClient) {
        Client west = world.client("west");
        Account home = open(west, "home", 0);
        Account away = open(west, "away", 1);
        Deferred<Account> waiting = west.newPromise();
        home.pay(waiting.promise().as(Account.class), 1);
        world.settle();
        rows = IntStream.range(0, REGIONS.size()).mapToObj(world::allRows).toList();
        wallMillis = world.now().toEpochMilli();

        world.network().tap(this::record);
        Client teller = world.clientProcess("teller", "east", options -> options.onKernel(isOwnClient ? 0 : 1))
                .client();
        work(teller);
        away.order(home, waiting.promise().as(Account.class), 1);
        waiting.resolver().resolve(home);
        west.close();
        teller.close();
        world.await(world.operator("east").ask(new AdminRequest.Status()));
        world.node("south-0").destroy();
        world.heal();
        world.settle();
    }

    /** Packets of every layer, one of each first byte and length. */
    List<byte[]> packets() {
        return List.copyOf(packetsByForm.values());
    }

    List<Arrival> arrivals() {
        return arrivals;
    }

    List<Rows.Row> rows(int kernel) {
        return rows.get(kernel);
    }

    long wallMillis() {
        return wallMillis;
    }

    private void work(Client client) {
        Account home = client.lookup("home", Account.class);
        Account fresh = open(client, "of kernel " + client.kernel(), 0);
        Deferred<Account> later = client.newPromise();
        Account payee = later.promise().as(Account.class);
        payee.deposit(1);
        Promise<Long> paid = fresh.order(home, payee, 2);
        client.once("key", () -> home.pay(fresh, 5_000));
        // Kernel 0 would ask its peers about a free name, and in a replay their answers would not fit its questions'
        // names.
        String missing = client.kernel() == 0 ? "nobody" : "x".repeat(1000);
        home.payEvery(Duration.ofDays(30), client.lookup(missing, Account.class), 1);
        Echo echo = client.publish("echo", Echo.class, Promise::of);
        client.await(client.await(echo.repeat(client.export(Echo.class, Promise::of)))
                .repeat(echo));
        client.room(home);
        world.settle();
        later.resolver().resolve(fresh);
        payee.deposit(3);
        client.await(paid);
        client.release(payee);
        client.await(client.end("of kernel " + client.kernel()));
    }

    private static Account open(Client client, String name, int kernel) {
        return client.await(client.create(
                name, Account.class, Blueprint.of(Ledger.class, 100L).onKernel(kernel)));
    }

    private void record(Host from, Host to, byte[] packet) {
        keep(packet);
        if (!isNode(to)) {
            switch (FromNode.decode(packet)) {
                case FromNode.Packet inner -> keep(inner.bytes());
                case FromNode.Administered inner -> keep(inner.reply());
                default -> {}
            }
        } else if (!isNode(from)) {
            switch (ToNode.decode(packet)) {
                case ToNode.Packet inner
                when from.name().equals("teller")
                        && to.equals(world.nodes().getFirst().host()) ->
                    arrivals.add(new Arrival(CLIENT, inner.bytes()));
                case ToNode.Administer inner -> keep(inner.request());
                default -> {}
            }
        } else {
            recordBetweenNodes(packet);
        }
    }

    private void recordBetweenNodes(byte[] packet) {
        switch (PeerMessage.decode(packet)) {
            case PeerMessage.LinkPacket link
            when link.group() == 0 && !link.isCopy() -> arrivals.add(new Arrival(link.from(), link.packet()));
            case PeerMessage.Replication inner -> {
                keep(inner.packet());
                if (Packets.decode(inner.packet()) instanceof Message.Release release) {
                    for (byte[] briefing : release.packets()) {
                        if (Briefing.decode(briefing) instanceof Briefing.Delegated delegated) {
                            recordBetweenNodes(Releases.Addressed.decode(delegated.packet())
                                    .link());
                        }
                    }
                }
            }
            case PeerMessage.CharterCopy inner -> keep(inner.metadata());
            default -> {}
        }
    }

    private boolean isNode(Host host) {
        return world.nodes().stream().anyMatch(node -> node.host().equals(host));
    }

    private void keep(byte[] packet) {
        packetsByForm.putIfAbsent(packet[0] + " " + packet.length, packet);
    }
}
