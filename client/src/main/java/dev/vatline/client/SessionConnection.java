package dev.vatline.client;

import dev.vatline.base.Limits;
import dev.vatline.base.MalformedException;
import dev.vatline.platform.Address;
import dev.vatline.platform.Backoff;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.wire.session.FromClient;
import dev.vatline.wire.session.ToClient;
import dev.vatline.wire.session.ToClientReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one connection to whichever node leads the session's kernel, for as long as it takes. The loop owns it. */
final class SessionConnection implements Connection.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(SessionConnection.class);

    private static final long RETRY_STEP_NANOS = 20_000_000;
    private static final long QUICK_RETRY_NANOS = 400_000_000;
    private static final long SLOWEST_RETRY_NANOS = 3_000_000_000L;

    /** For this long after a node went silent, its peers are asked again when they still name it as leader. */
    private static final long SUSPICION_NANOS = 1_500_000_000;

    /** What the line tells its session. */
    interface Owner {
        void dialling();

        /** A connection to the kernel has started, and nothing has been sent on it. */
        void opened(FromNode.Welcome welcome);

        void received(List<ToClient> messages);

        /** No node will ever accept this client. */
        void rejected(String reason);
    }

    private static final int DOWNLOAD_STEP_BYTES = 4 << 10;

    /** Buffers hide from a node that its client is reading, so one that downloads pings after this long without a word. */
    private static final int TICKS_OF_MUTE_DOWNLOAD = 20;

    private final Environment environment;
    private final ClientOptions options;
    private final KernelChoice route;
    private final Owner owner;
    private final FoundLeaders found;
    private final Pulse pulse = new Pulse();

    /** The first addresses whose certificates were refused. Once that is all of them, waiting will not help. */
    private final Set<Address> untrusted = new HashSet<>();

    /** The addresses at which a node of another cluster or release has answered, since the kernel last did. */
    private final Set<Address> strangers = new HashSet<>();

    private @Nullable Connection connection;
    private @Nullable LeaderFinder scout;
    private ToClientReader reader = new ToClientReader();
    private Loop.@Nullable Timer retry;
    private Address address;
    private @Nullable Address suspect;
    private long suspectedNanos;
    private int node;
    private boolean open;
    private boolean isServed;
    private long downloadedBytes;
    private long unfinishedReads;
    private long progressAtSend;
    private long ticksSinceSend;
    /** Whether it is letting a crowd of other clients reconnect first. */
    private boolean givesWay;

    private int failures;
    private long troubledSinceNanos;
    private volatile String trouble = "no node has answered";

    SessionConnection(Environment environment, ClientOptions options, KernelChoice route, Owner owner) {
        this.environment = environment;
        this.options = options;
        this.route = route;
        this.owner = owner;
        found = FoundLeaders.of(environment.dialer());
        this.address = options.addresses().getFirst();
    }

    /** Drops the connection, if there is one, and tries the next node. */
    void dial() {
        hangUp();
        address = route.next(found.get(route.key()));
        pulse.dialled();
        owner.dialling();
        connection = connect(address, this);
        reader = new ToClientReader();
    }

    /** Makes a new connection to the same node. */
    void reopen() {
        route.tryNext(address);
        lost("an older connection took its place");
    }

    void hangUp() {
        recallScout();
        Connection old = connection;
        connection = null;
        open = false;
        isServed = false;
        givesWay = false;
        if (old != null) {
            old.close();
        }
        if (retry != null) {
            retry.cancel();
            retry = null;
        }
    }

    boolean isOpen() {
        return open;
    }

    /** Whether it is open, and needs no pulse to say that it still is. */
    boolean isSure() {
        return open && connection != null && connection.isLocal();
    }

    /** Keeps the node from closing a connection that has had nothing to say. */
    void ping() {
        send(new ToNode.Ping());
    }

    /** Why the last connection ended. */
    String trouble() {
        return trouble;
    }

    void send(List<FromClient> messages) {
        FromClient.encode(messages, Limits.PART_BYTES).forEach(packet -> send(new ToNode.Packet(packet)));
    }

    void progressed() {
        pulse.progressed();
    }

    /** @param isIdle whether the session waits for nothing */
    void tick(boolean isIdle, boolean hasUnsaved) {
        if (givesWay && !isIdle) {
            dial();
        }
        if (open && ++ticksSinceSend >= TICKS_OF_MUTE_DOWNLOAD && downloadProgress() > progressAtSend) {
            ping();
        }
        if (connection == null || (isIdle && pulse.skipsIdleTick())) {
            return;
        }
        switch (pulse.tick(connection.backlogBytes(), hasUnsaved)) {
            case WAIT -> {}
            case PING -> ping();
            case DOUBT -> {
                if (open && !isIdle && scout == null) {
                    route.replicaBeside(node)
                            .ifPresent(other -> scout = new LeaderFinder(
                                    environment.loop(), listener -> connect(other, listener), route, this::scouted));
                }
            }
            case GIVE_UP -> {
                suspect = address;
                suspectedNanos = environment.loop().steadyNanos();
                lost("it did not answer");
            }
        }
    }

    @Override
    public void received(Connection from, byte[] packet) {
        if (from.equals(connection)) {
            heard();
            downloadedBytes += packet.length;
            try {
                handle(FromNode.decode(packet));
            } catch (MalformedException error) {
                lost("it sent a malformed packet: " + error.getMessage());
            }
        }
    }

    @Override
    public boolean trusts(String node) {
        return route.trusts(node);
    }

    @Override
    public void receiving(Connection from) {
        if (from.equals(connection)) {
            heard();
            unfinishedReads++;
        }
    }

    private void heard() {
        pulse.heard();
        recallScout();
    }

    /** This grows while much is coming, which answers may be waiting behind, and hardly at all otherwise. */
    long downloadProgress() {
        return unfinishedReads + downloadedBytes / DOWNLOAD_STEP_BYTES;
    }

    @Override
    public void closed(Connection from, String reason) {
        if (!from.equals(connection)) {
            return;
        }
        if (route.mapVersion() == 0 && from.wasUntrusted()) {
            untrusted.add(address);
        }
        if (route.mapVersion() == 0 && untrusted.containsAll(options.addresses())) {
            owner.rejected(address + ": " + reason);
        } else {
            lost(reason);
        }
    }

    private Connection connect(Address to, Connection.Listener listener) {
        Connection dialled = environment.dialer().dial(to, environment.loop(), listener);
        ToNode.greet(dialled, route.cluster(), options.token(), route.mapVersion());
        return dialled;
    }

    private void scouted(int leader) {
        Address named = route.addressOf(leader);
        if (named != null && leader != node) {
            route.tryNext(named);
            pulse.expectCrowd();
            lost("it is silent, and has been replaced");
        }
    }

    private void recallScout() {
        if (scout != null) {
            scout.end();
            scout = null;
        }
    }

    private void handle(FromNode message) {
        switch (message) {
            case FromNode.Packet(byte[] bytes) -> {
                if (!isServed) {
                    found.served(route.key(), address);
                }
                failures = 0;
                isServed = true;
                strangers.clear();
                owner.received(reader.read(bytes));
            }
            case FromNode.Welcome welcome
            when !route.isSameCluster(welcome.fingerprint()) ->
                owner.received(List.of(new ToClient.Ended(
                        ToClient.Cause.LOST_HISTORY,
                        "the cluster at " + address + " has been founded anew, as from a backup")));
            case FromNode.Welcome welcome -> {
                route.learn(welcome.map());
                welcomed(welcome);
            }
            case FromNode.MapChanged changed -> route.learn(changed.map());
            case FromNode.Redirect(int leader) -> {
                Address named = route.addressOf(leader);
                route.tryNext(isSuspect(named) ? address : named);
                if (isServed && named != null) {
                    pulse.expectCrowd();
                }
                lost("it does not lead kernel " + route.kernel(), named != null && !isSuspect(named));
            }
            case FromNode.Refused(FromNode.Cause cause, String reason) -> {
                if (isFinal(cause)) {
                    owner.rejected(address + " refused the connection: " + reason);
                } else {
                    lost(reason);
                }
            }
            case FromNode.Pong(int idleSlowdown) -> pulse.slowIdleTicks(idleSlowdown);
            case FromNode.Outsider _, FromNode.Administered _ -> {}
        }
    }

    /** One node may have been set up wrongly, while the others serve. */
    private boolean isFinal(FromNode.Cause cause) {
        if (cause != FromNode.Cause.OTHER_CLUSTER && cause != FromNode.Cause.VERSION) {
            return cause.isFinal();
        }
        strangers.add(address);
        return !route.hasMajorityOutside(strangers);
    }

    private void welcomed(FromNode.Welcome welcome) {
        int node = welcome.node();
        strangers.remove(address);
        pulse.welcomed();
        if (route.kernel() == KernelChoice.NO_KERNEL) {
            String mistake = route.choose(node);
            if (mistake != null) {
                owner.rejected(mistake);
                return;
            }
            if (!route.isFirstChoice(node)) {
                dial();
                return;
            }
        }
        if (route.isAbandoned()) {
            owner.rejected("the session's kernel, " + route.kernel() + ", was lost, and an operator has abandoned it");
        } else if (route.isHolder(node)) {
            route.reached(node);
            this.node = node;
            send(new ToNode.Attach(route.kernel()));
            open = true;
            owner.opened(welcome);
        } else {
            lost("it does not hold kernel " + route.kernel());
        }
    }

    private boolean isSuspect(@Nullable Address node) {
        return node != null
                && node.equals(suspect)
                && environment.loop().steadyNanos() - suspectedNanos < SUSPICION_NANOS;
    }

    private void send(ToNode message) {
        if (connection != null) {
            connection.send(message.encode());
            progressAtSend = downloadProgress();
            ticksSinceSend = 0;
        }
    }

    private void lost(String reason) {
        lost(reason, false);
    }

    private void lost(String reason, boolean knowsLeader) {
        trouble = address + ": " + reason;
        LOG.debug("Lost the connection to {}", trouble);
        found.lost(route.key(), address);
        boolean isInCrowd = isServed && pulse.crowdNanos() > 0;
        hangUp();
        givesWay = isInCrowd;
        long extraNanos = isInCrowd ? environment.random().nextLong(pulse.crowdNanos(), 2 * pulse.crowdNanos()) : 0;
        retry = environment.loop().schedule(retryDelayNanos(knowsLeader) + extraNanos, this::dial);
    }

    /** Retries are quick for as long as a failover takes. After that they slow down, in step with the trouble's age, until a leader is named. */
    private long retryDelayNanos(boolean knowsLeader) {
        long nowNanos = environment.loop().steadyNanos();
        troubledSinceNanos = failures == 0 ? nowNanos : troubledSinceNanos;
        long quickNanos = Math.min(RETRY_STEP_NANOS * failures++, QUICK_RETRY_NANOS);
        long longestNanos = Math.clamp((nowNanos - troubledSinceNanos) / 4, quickNanos, SLOWEST_RETRY_NANOS);
        return Backoff.jittered(knowsLeader ? quickNanos : longestNanos, environment.random());
    }
}
