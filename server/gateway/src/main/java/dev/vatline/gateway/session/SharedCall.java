package dev.vatline.gateway.session;

import dev.vatline.api.Promise;
import dev.vatline.client.Relay;
import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Request;
import dev.vatline.platform.Loop;
import dev.vatline.values.NameHandle;
import dev.vatline.values.References;
import dev.vatline.values.directory.FrontDesk;
import io.netty.channel.ChannelFutureListener;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One HTTP request's use of its token's shared session. All that it holds is let go once it has its reply. */
public final class SharedCall {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final HttpReply GONE = HttpReply.text(499, "the caller has gone");

    private final Request request;
    private final WebSessions.Shared session;
    private final Relay relay;
    private final CompletableFuture<HttpReply> reply = new CompletableFuture<>();

    /** The request's, of which {@link #reply} may be one part. */
    private final CompletableFuture<HttpReply> wholeReply;

    private final IntPredicate room;
    private Loop.Timer patience = () -> {};
    private boolean isHandedOver;

    public SharedCall(Request request, WebSessions sessions) {
        session = sessions.join(request);
        this.request = request;
        relay = session.relay();
        wholeReply = reply;
        room = session::hasRoomForAnswer;
        // A call that has been sent still runs if the caller goes away.
        ChannelFutureListener gone = _ -> reply.complete(GONE);
        var _ = request.socket().closeFuture().addListener(gone);
        var _ = reply.whenComplete((answer, _) -> {
            patience.cancel();
            request.body().release();
            request.socket().closeFuture().removeListener(gone);
            session.leave(request, isHandedOver ? null : answer);
        });
    }

    private SharedCall(SharedCall whole, IntPredicate room) {
        session = whole.session;
        request = whole.request;
        relay = whole.relay;
        wholeReply = whole.reply;
        this.room = room;
    }

    /**
     * Parts that each have a reply of their own, and end with this. Their results share {@code mostBytes}. If the node has no
     * room for their replies, this is refused as a request that may have run.
     */
    public List<SharedCall> split(int count, int mostBytes) {
        UnsentAnswers.Gathered gathered = session.gather();
        long[] takenBytes = {0};
        IntPredicate shared = bytes -> {
            long total = takenBytes[0] + bytes;
            if (total <= mostBytes && room.test((int) total)) {
                takenBytes[0] = total;
                return true;
            }
            // The session holds a result that is not shown, too.
            count(gathered, bytes);
            return false;
        };
        List<SharedCall> parts =
                Stream.generate(() -> new SharedCall(this, shared)).limit(count).toList();
        for (SharedCall part : parts) {
            var _ = part.reply.thenAccept(answer ->
                    count(gathered, answer instanceof HttpReply.Content content ? content.body().length : 0));
        }
        var _ = reply.whenComplete((_, _) -> {
            gathered.release();
            parts.forEach(part -> part.reply.complete(GONE));
        });
        return parts;
    }

    private void count(UnsentAnswers.Gathered gathered, int bytes) {
        if (!reply.isDone() && !gathered.add(bytes)) {
            reply.completeExceptionally(Rejection.overloaded().ofPossibleCopy());
        }
    }

    public Relay relay() {
        return relay;
    }

    public int clusterVersion() {
        return session.topology().clusterVersion();
    }

    public int shardOfKey(String key) {
        return request.caller().token().grant().shardOfKey(key, session.topology());
    }

    /** Asking this host saves a turn, though any other would pass the request on. */
    public FrontDesk hostOfShard(int shard) {
        return relay.frontDesk(session.topology().kernelOfShard(shard));
    }

    /** The name's shard if that is in this node's region, and otherwise the session's own host, which may know a shorter way. */
    public FrontDesk hostToLookUp(String name) {
        int shard = session.topology().kernelOfName(name);
        return session.isInRegion(shard) ? relay.frontDesk(shard) : relay.frontDesk();
    }

    WebSessions.Shared session() {
        return session;
    }

    public CompletableFuture<HttpReply> reply() {
        return reply;
    }

    /** Runs a task if the request is answered, and not if it is refused or its caller goes first. */
    public void ifAnswered(Runnable task) {
        var _ = wholeReply.thenAccept(answer -> {
            if (!answer.equals(GONE)) {
                task.run();
            }
        });
    }

    /** Runs a task once more may be sent, unless the caller has gone by then. */
    public void whenThereIsRoom(Runnable task) {
        if (!reply.isDone() && relay.hasRoom(() -> whenThereIsRoom(task))) {
            guard(task);
        }
    }

    /** Refuses the request if it waits for long with its body, while others wait for that room. */
    public void giveWayWith(Supplier<Rejection> refusal) {
        patience = request.loop().schedule(PATIENCE_NANOS, () -> {
            if (request.body().isInTheWay()) {
                reply.completeExceptionally(refusal.get());
            } else if (request.body().bytes().length > 0) {
                giveWayWith(refusal);
            }
        });
    }

    public boolean hasRoomFor(int answerBytes) {
        return room.test(answerBytes);
    }

    /** Another handler has the body now, and counts the answer. */
    public void handOver() {
        isHandedOver = true;
        patience.cancel();
    }

    /** Takes over the result of a call. */
    public <P extends Promise<?>> P hold(P result) {
        var _ = reply.whenComplete((_, _) -> relay.drop(handle(result)));
        return result;
    }

    /** Runs a task once a promise has settled, unless the caller has gone by then. */
    public void whenSettled(Promise<?> promise, Runnable task) {
        relay.whenSettled(handle(promise), () -> guard(task));
    }

    /** Runs a task unless the caller has gone. What it throws is the reply. */
    public void guard(Runnable task) {
        try {
            if (!reply.isDone()) {
                task.run();
            }
        } catch (RuntimeException failure) {
            reply.completeExceptionally(failure);
        }
    }

    private static NameHandle handle(Promise<?> promise) {
        return Objects.requireNonNull(References.handleOf(promise));
    }
}
