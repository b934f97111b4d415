package dev.vatline.bench.log;

import dev.vatline.log.DataFolder;
import dev.vatline.log.Leadership;
import dev.vatline.log.LogTuning;
import dev.vatline.log.Replica;
import dev.vatline.log.ReplicaStatus;
import dev.vatline.platform.Address;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Network;
import dev.vatline.platform.Peer;
import dev.vatline.platform.netty.NettyLoop;
import dev.vatline.platform.netty.NettyNetwork;
import dev.vatline.platform.tls.Authority;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One replica with a thread, a folder and a TLS port of its own. */
final class Host implements Replica.Listener, Connection.Listener {
    final int id;
    final NettyLoop loop;

    private final List<Address> addresses;
    private final Network network;
    private final Network.Port port;
    private final DataFolder folder;
    private final Replica replica;
    private final Map<Integer, Connection> dialled = new HashMap<>();
    private final Map<Connection, Integer> accepted = new HashMap<>();
    private final AtomicLong packets;
    private volatile @Nullable Leadership leadership;
    private boolean isSilenced;

    Host(int id, List<Address> addresses, Authority.Issued certificate, Path path, AtomicLong packets) {
        this.id = id;
        this.addresses = addresses;
        this.packets = packets;
        loop = NettyLoop.start("replica-" + id);
        network = new NettyNetwork(certificate.load());
        folder = DataFolder.open(path, "bench", String.valueOf(id));
        List<Integer> founders = IntStream.range(0, addresses.size()).boxed().toList();
        Replica.Identity identity = new Replica.Identity(0, id, founders, new SecureRandom().nextLong());
        LogTuning tuning = LogTuning.forHeap(Math.min(Runtime.getRuntime().maxMemory(), 512 << 20), 3);
        replica = call(() -> Replica.open(identity, loop, folder.storage(), this::send, this, tuning));
        port = network.listen(addresses.get(id), loop, connection -> {
            accepted.put(connection, Integer.valueOf(((Peer.Node) connection.peer()).name()));
            return this;
        });
    }

    <T> T call(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop::execute).join();
    }

    ReplicaStatus status() {
        return call(replica::status);
    }

    @Nullable
    Leadership leadership() {
        return leadership;
    }

    /** Stops as a destroyed machine does: it says nothing more, and closes no connection. */
    void silence() {
        CompletableFuture<Boolean> closed = new CompletableFuture<>();
        loop.execute(() -> {
            isSilenced = true;
            replica.close(() -> closed.complete(true));
        });
        closed.join();
    }

    void close() {
        silence();
        port.close();
        loop.close();
        folder.close();
    }

    @Override
    public void received(Connection connection, byte[] packet) {
        replica.receive(Objects.requireNonNull(accepted.get(connection)), packet);
    }

    @Override
    public void closed(Connection connection, String reason) {
        accepted.remove(connection);
        dialled.values().remove(connection);
    }

    @Override
    public void lead(Leadership started) {
        leadership = started;
    }

    @Override
    public void deposed() {
        leadership = null;
    }

    @Override
    public void leaderChanged(int leader, int term) {}

    private void send(int member, byte[] packet) {
        if (!isSilenced) {
            packets.incrementAndGet();
            dialled.computeIfAbsent(member, _ -> network.dial(addresses.get(member), loop, this))
                    .send(packet);
        }
    }
}
