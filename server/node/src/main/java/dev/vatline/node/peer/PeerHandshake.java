package dev.vatline.node.peer;

import dev.vatline.base.MalformedException;
import dev.vatline.base.Versions;
import dev.vatline.node.metadata.ClusterId;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Accepted;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the hello of a node whose certificate was accepted, and decides whether it belongs here. */
public final class PeerHandshake implements Connection.Listener {
    private static final long PATIENCE_NANOS = 10_000_000_000L;

    /** Past this, what comes before an echo is dropped. Links and logs both send again. */
    private static final long MOST_EARLY_BYTES = 1 << 20;

    /** A hello that would displace a process, and so counts only once its sender has echoed that one's number. */
    private record Claim(PeerMessage.Hello hello, long holder) {}

    /** Takes what a hello shows of the cluster's map and past, on the loop that accepts. */
    public interface Listener {
        void offered(byte[] metadata);

        void peerHas(long metadataVersion);

        /** Keeps the word of a node that the map has forgotten, and then runs {@code then}. */
        void keep(Testimony testimony, Runnable then);
    }

    private final Accepted connection;
    private final String name;
    private final Self self;
    private final List<Channels> channels;
    private final Channels control;
    private final Listener map;
    private final Consumer<String> complain;
    private final Loop.Timer timer;
    private final List<byte[]> earlyPackets = new ArrayList<>();
    private long earlyBytes;
    private @Nullable Claim claim;
    private long outlived = Incarnation.UNKNOWN;
    private boolean isFetching;
    private boolean isRefused;

    /**
     * @param name as its certificate gives it
     * @param channels each loop's, starting with the loop that accepts
     */
    public PeerHandshake(
            Accepted connection,
            String name,
            Self self,
            List<Channels> channels,
            Channels control,
            Listener map,
            Consumer<String> complain) {
        this.connection = connection;
        this.name = name;
        this.self = self;
        this.channels = channels;
        this.control = control;
        this.map = map;
        this.complain = complain;
        timer = channels.getFirst().loop.schedule(PATIENCE_NANOS, connection::close);
    }

    @Override
    public void received(Connection from, byte[] packet) {
        try {
            PeerMessage message = isRefused ? null : PeerMessage.decode(packet);
            if (claim != null && message != null) {
                awaitEcho(claim, message, packet);
            } else if (isFetching && message instanceof PeerMessage.CharterCopy(byte[] metadata)) {
                map.offered(metadata);
                connection.close();
            } else if (!isFetching && message instanceof PeerMessage.Hello hello) {
                greet(hello);
            } else if (!isFetching && !isRefused) {
                refuse("its first message was not a hello");
            }
        } catch (MalformedException e) {
            // What follows the hello of a node with a later metadata may be in a later form.
            if (!isFetching) {
                refuse("it sent something malformed: " + e.getMessage());
            }
        }
    }

    @Override
    public void closed(Connection from, String reason) {
        timer.cancel();
    }

    private void awaitEcho(Claim waiting, PeerMessage message, byte[] packet) {
        if (message.equals(new PeerMessage.Challenge(waiting.holder, true))) {
            claim = null;
            outlived = waiting.holder;
            greet(waiting.hello);
        } else if (earlyBytes < MOST_EARLY_BYTES) {
            earlyBytes += packet.length;
            earlyPackets.add(packet);
        }
    }

    private void greet(PeerMessage.Hello hello) {
        ClusterMetadata metadata = self.metadata();
        String objection = objection(hello, metadata);
        Member member = metadata.map().named(name);
        if (objection != null) {
            refuse(objection);
        } else if (isOutrankedDismissal(hello, metadata)) {
            isRefused = true;
            map.keep(
                    hello.testimony().orElseThrow(),
                    () -> refuse(
                            "its map has removed %s, which runs on a folder from before that".formatted(self.name())));
        } else if (isForgotten(hello, metadata)) {
            isRefused = true;
            map.keep(hello.testimony().orElseThrow(), () -> refuseStranger(hello, metadata));
        } else if (member != null && understand(hello, metadata)) {
            meet(member, hello);
        } else if (metadata.map().hasRemoved(name)) {
            connection.send(new PeerMessage.CharterCopy(metadata.encode()).encode());
            refuse(name + " has been removed from the cluster");
        } else if (member == null && !connection.hasLikeCertificate()) {
            refuse(Labels.printable(name)
                    + " is not in the cluster's map, and its certificate is not like this node's");
        } else if (hello.metadataVersion() > metadata.version()
                || (member != null && hasTruerFirstMetadata(hello, metadata))) {
            isFetching = true;
            connection.send(new PeerMessage.Fetch(0).encode());
        } else if (member != null) {
            // With this metadata it either catches up, or finds that its release must stop.
            connection.send(new PeerMessage.CharterCopy(metadata.encode()).encode());
            refuse("the cluster is at version %d, but %s is at version %d and its release has %s"
                    .formatted(metadata.clusterVersion(), name, hello.clusterVersion(), hello.versions()));
        } else {
            refuseStranger(hello, metadata);
        }
    }

    /** Whether this node was removed by a map that it cannot take, because its old folder's has been changed since. */
    private boolean isOutrankedDismissal(PeerMessage.Hello hello, ClusterMetadata metadata) {
        return hello.metadataVersion() <= metadata.version()
                && hello.testimony().filter(Testimony::isDismissal).isPresent()
                && !metadata.map().hasRemoved(name)
                && connection.hasLikeCertificate();
    }

    /** Whether the map has gone on without the change that gave a witness its number. Its name may have been added again. */
    private boolean isForgotten(PeerMessage.Hello hello, ClusterMetadata metadata) {
        return hello.metadataVersion() < metadata.version()
                && hello.testimony()
                        .filter(said -> !said.isDismissal() && !metadata.lists(said.node(), name))
                        .isPresent();
    }

    private void refuseStranger(PeerMessage.Hello hello, ClusterMetadata metadata) {
        if (isForgotten(hello, metadata) || (hello.metadataVersion() > 1 && metadata.hasSkipped())) {
            // Only members dial, so a version that was lost had added it. This one tells it so.
            connection.send(new PeerMessage.CharterCopy(metadata.encode()).encode());
        }
        refuse(Labels.printable(name) + " is not in the cluster's map: run `vatline nodes add`");
    }

    private static boolean understand(PeerMessage.Hello hello, ClusterMetadata metadata) {
        return Versions.OF_RELEASE.has(hello.clusterVersion())
                && hello.versions().has(metadata.clusterVersion());
    }

    /** A node with an empty folder works out a first metadata with its own oldest version, which the cluster may not have reached. */
    private static boolean hasTruerFirstMetadata(PeerMessage.Hello hello, ClusterMetadata metadata) {
        return hello.metadataVersion() == metadata.version() && hello.clusterVersion() < metadata.clusterVersion();
    }

    private @Nullable String objection(PeerMessage.Hello hello, ClusterMetadata metadata) {
        String cluster = metadata.map().cluster();
        if (hello.version() != PeerMessage.VERSION) {
            return "the protocol's versions differ: %d and %d. Releases before 0.4.0 cannot serve beside later ones"
                    .formatted(hello.version(), PeerMessage.VERSION);
        } else if (!hello.cluster().equals(cluster)) {
            return "the nodes belong to different clusters, %s and %s"
                    .formatted(Labels.printable(hello.cluster()), cluster);
        } else if (!ClusterId.haveSameSettings(hello.fingerprint(), metadata.fingerprint())) {
            return "the nodes belong to different clusters named %s: their [cluster] settings differ"
                    .formatted(cluster);
        } else if (!ClusterId.agree(hello.fingerprint(), metadata.fingerprint())) {
            return "the nodes belong to different clusters named %s: `vatline init` has founded it twice, with the ids %016x and %016x"
                    .formatted(cluster, hello.fingerprint(), metadata.fingerprint());
        } else if (!hello.to().equals(self.name())) {
            return "the node at this address is %s, not %s".formatted(self.name(), Labels.printable(hello.to()));
        } else if (name.equals(self.name())) {
            return "both nodes are named " + name;
        }
        return null;
    }

    private void meet(Member member, PeerMessage.Hello hello) {
        Incarnations incarnations = control.incarnations;
        incarnations.heardFrom(member.id(), hello.sender());
        String objection = incarnations.meet(
                member.id(), hello.sender(), outlived, channels.getFirst().loop.steadyMillis());
        if (Incarnations.UNPROVEN.equals(objection)) {
            claim = new Claim(hello, incarnations.of(member.id()));
            connection.send(new PeerMessage.Challenge(claim.holder, false).encode());
            return;
        }
        connection.send(new PeerMessage.Introduction(incarnations.introductionTo(member.id())).encode());
        if (objection != null) {
            refuse(objection);
        } else if (incarnations.isOwn(hello.meant())) {
            admit(member, hello);
        } else {
            // What follows the hello was for an earlier process. The sender now knows of this one, and dials again.
            isRefused = true;
            connection.send(new PeerMessage.Refused("it has restarted").encode());
            connection.close();
        }
    }

    private void admit(Member member, PeerMessage.Hello hello) {
        timer.cancel();
        map.peerHas(hello.metadataVersion());
        Channels owner = hello.lane() == Lane.CONTROL ? control : channels.get(hello.loop() % channels.size());
        connection.send(owner.here().encode());
        if (hello.metadataVersion() > self.metadata().version()) {
            connection.send(new PeerMessage.Ping().encode());
        }
        connection.moveTo(owner.loop, owner.accept(connection, member.id(), hello, List.copyOf(earlyPackets)));
        earlyPackets.clear();
    }

    private void refuse(String reason) {
        isRefused = true;
        complain.accept("Refused a connection from " + Labels.printable(name) + ": " + reason);
        connection.send(new PeerMessage.Refused(reason).encode());
        connection.close();
    }
}
