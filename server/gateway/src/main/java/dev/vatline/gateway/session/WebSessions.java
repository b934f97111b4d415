package dev.vatline.gateway.session;

import dev.vatline.client.ClientOptions;
import dev.vatline.client.Relay;
import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Request;
import dev.vatline.node.WebPort;
import dev.vatline.platform.Loop;
import dev.vatline.platform.netty.NettyLoop;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.runtime.Topology;
import dev.vatline.values.directory.FrontDesk.Ticket;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens the client sessions through which web callers reach the cluster. Each shows the caller's own token, so it has
 * the rights and the caps of a Java client, and ends when that token is revoked.
 */
public final class WebSessions {
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final int SMALL_BODY_BYTES = 16 << 10;

    /** A session that the short requests of one token share, so that none of them has to wait for one to start. */
    public final class Shared {
        private final Relay relay;
        private final NettyLoop loop;
        private final Key key;
        private final CallerMemory.Share share;
        private final String holder;
        private final UnsentAnswers.Account unsent;
        private final Map<Integer, TicketQueue<Ticket, Boolean>> usedTickets = new HashMap<>();
        private final TicketStock newTickets;
        private boolean holdsBack;
        private int users;
        private int orderedUsers;
        private Loop.Timer expiry = () -> {};

        private Shared(Request request, Key key) {
            this.relay = opener(request).get();
            relay.showInAnyOrder(true);
            this.loop = request.loop();
            this.key = key;
            holder = request.caller().token().grant().holder();
            unsent = answers.new Account(holder);
            share = memory.share();
            newTickets = new TicketStock(relay, loop);
            relay.whenEnded(_ -> {
                shared.remove(key, this);
                share.close();
            });
        }

        public Relay relay() {
            return relay;
        }

        /** For a request whose results have an order among them. Meanwhile, those of all other requests keep theirs too. */
        public void keepOrderUntil(CompletionStage<?> end) {
            orderedUsers++;
            relay.showInAnyOrder(false);
            var _ = end.whenComplete((_, _) -> relay.showInAnyOrder(--orderedUsers == 0));
        }

        boolean isInRegion(int kernel) {
            return topology().regions().get(kernel).equals(site.config().region());
        }

        Topology topology() {
            return site.node().topology();
        }

        TicketStock newTickets() {
            return newTickets;
        }

        /** Each kernel has its own, so one that is down holds up no other's. Made-up numbers share one. */
        TicketQueue<Ticket, Boolean> usedTickets(int kernel) {
            return usedTickets.computeIfAbsent(
                    kernel < site.node().topology().regions().size() ? kernel : -1,
                    known -> new TicketQueue<>(
                            relay, tickets -> relay.frontDesk().useTickets(known, tickets)));
        }

        UnsentAnswers.Gathered gather() {
            return answers.new Gathered();
        }

        public boolean hasRoomForAnswer(int bytes) {
            return unsent.hasRoomFor(bytes);
        }

        /** Ends a request's use of it, once its answer has left. While too much has not, results wait in the cluster. */
        public void leave(Request request, @Nullable HttpReply reply) {
            int bytes = reply instanceof HttpReply.Content content ? content.body().length : 0;
            count(bytes);
            Runnable forget = answers.mayGiveWay(
                    holder,
                    bytes,
                    () -> loop.execute(() -> {
                        var _ = request.socket().close();
                    }));
            var _ = request.answered().thenRun(() -> {
                forget.run();
                count(-bytes);
                leave();
            });
        }

        private void count(int bytes) {
            share.add(bytes);
            unsent.add(bytes);
            if (holdsBack != (unsent.shouldHoldBack() || share.usedBytes() > share.limitBytes() / 2)) {
                holdsBack = !holdsBack;
                relay.holdBack(holdsBack);
            }
        }

        private void leave() {
            if (--users == 0) {
                expiry = loop.schedule(IDLE_NANOS, () -> {
                    shared.remove(key, this);
                    relay.close();
                });
            }
        }
    }

    /** The cluster slows a whole session for the calls that it has waiting. So those that can pile up have a session apart. */
    private record Key(NettyLoop loop, String digest, boolean canPileUp) {}

    private final WebPort.Site site;
    private final CallerMemory memory;
    private final UnsentAnswers answers;
    private final SecureRandom random = new SecureRandom();
    private final Map<Key, Shared> shared = new ConcurrentHashMap<>();

    public WebSessions(WebPort.Site site, CallerMemory memory, UnsentAnswers answers) {
        this.answers = answers;
        this.memory = memory;
        this.site = site;
    }

    /** As {@link #opener}, for a caller who can still be told to try another node. */
    public Supplier<Relay> openerIfRoom(Request request) {
        if (site.node().hasAllItsClients()) {
            throw new Rejection(
                    503,
                    "TooManyConnections",
                    "this node has as many clients as its heap and tuning.max_clients allow");
        }
        return opener(request);
    }

    /** Opens a session of the caller's own. It lives in a kernel that this node leads, if there is one. */
    public Supplier<Relay> opener(Request request) {
        ClusterMap map = site.node().metadata().map();
        ClusterMap.Member self = map.named(site.config().name());
        if (self == null) {
            throw new Rejection(503, "Unavailable", "this node is not in the cluster's map");
        }
        List<ClusterMap.ReplicaSet> led = map.openKernels().stream()
                .filter(seat -> seat.holders().getFirst() == self.id())
                .toList();
        ClientOptions options = ClientOptions.of(
                        List.of(self.address()), null, request.caller().secret())
                .onKernel(
                        led.isEmpty()
                                ? null
                                : led.get(random.nextInt(led.size())).kernel());
        return () -> new Relay(options, request.loop(), site.dialer(), random, site.mostPacketBytes())
                .datingBy(() -> site.node().nowMillis(request.loop()));
    }

    /** The caller must {@linkplain Shared#leave(Request, HttpReply) leave} it. */
    public Shared join(Request request) {
        boolean canPileUp = request.body().bytes().length > SMALL_BODY_BYTES || request.prefersNotToWait();
        Shared session = shared.computeIfAbsent(
                new Key(request.loop(), request.caller().token().digest(), canPileUp), key -> new Shared(request, key));
        session.expiry.cancel();
        session.users++;
        return session;
    }
}
