package dev.vatline.gateway.capnweb;

import dev.vatline.api.Failure;
import dev.vatline.client.Relay;
import dev.vatline.gateway.session.CallerMemory;
import dev.vatline.gateway.session.WebSessions;
import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Request;
import dev.vatline.platform.Loop;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A conversation in one HTTP request, one message to a line. The answer comes when every result that was asked for is
 * known and every call is saved. Then all of its references are released.
 */
final class BatchTransport implements Transport {
    private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** How long it may stand still with its body, while others wait for that room. */
    private static final int PATIENCE_SECONDS = 10;

    private final Request request;
    private final WebSessions.Shared session;
    private final CallerMemory.Share share;
    private final Conversation conversation;
    private final ByteArrayOutputStream answer = new ByteArrayOutputStream();
    private final CompletableFuture<HttpReply> reply = new CompletableFuture<>();
    private Loop.Timer ticker;
    private byte @Nullable [] next;
    private int position;
    private int lastMessageStart;
    private int idleSeconds;
    private boolean isRead;
    private boolean isSaving;
    private boolean isSaved;

    BatchTransport(Request request, WebSessions.Shared session, CallerMemory.Share share) {
        this.request = request;
        this.session = session;
        this.share = share;
        session.keepOrderUntil(reply);
        conversation = new Conversation(
                session.relay(), request.loop(), this, share, Relay.trace(request.header("traceparent")));
        ticker = request.loop().schedule(TICK_NANOS, this::tick);
    }

    CompletionStage<HttpReply> start() {
        conversation.work();
        return reply;
    }

    /** Answers without reading any of it. */
    CompletionStage<HttpReply> refuse(Failure reason) {
        conversation.abort(reason);
        return reply;
    }

    @Override
    public byte @Nullable [] receive(Predicate<byte[]> isWanted) {
        byte[] body = request.body().bytes();
        while (position < body.length && (body[position] == '\n' || body[position] == '\r')) {
            position++;
        }
        if (position >= body.length) {
            finishReading();
            return null;
        }
        byte[] message = next == null ? lineOf(body) : next;
        next = isWanted.test(message) ? null : message;
        if (next != null) {
            return null;
        }
        position += message.length;
        idleSeconds = 0;
        if (position == body.length) {
            finishReading();
        }
        return message;
    }

    @Override
    public void send(byte[] message) {
        if (answer.size() > 0) {
            answer.write('\n');
        }
        lastMessageStart = answer.size();
        answer.writeBytes(message);
        share.add(message.length);
    }

    /** Once the answer fills the budget, the conversation stalls, and {@link #idle} ends it. */
    @Override
    public boolean isWritable() {
        return answer.size() <= share.limitBytes() / 2;
    }

    @Override
    public boolean isTwoWay() {
        return false;
    }

    @Override
    public void idle() {
        if (conversation.isBackedUp()) {
            conversation.abort(Problems.unknown(
                    "BatchTooLarge", "the results of this batch pass %d KiB".formatted(share.limitBytes() >> 11)));
        } else if (isRead && !isSaving) {
            isSaving = true;
            conversation.whenSent(() -> session.relay().whenSaved(this::saved));
        } else if (isSaved && conversation.isAnswered()) {
            finishIfThereIsRoom();
        }
    }

    /** The client reads the reason only from an answer that succeeds. It is the last message, and may have to go alone. */
    @Override
    public void end(Failure reason) {
        if (!session.hasRoomForAnswer(answer.size())) {
            byte[] all = answer.toByteArray();
            answer.reset();
            answer.write(all, lastMessageStart, all.length - lastMessageStart);
        }
        finish();
    }

    private byte[] lineOf(byte[] body) {
        int end = position;
        while (end < body.length && body[end] != '\n') {
            end++;
        }
        return Arrays.copyOfRange(body, position, end);
    }

    private void finishReading() {
        isRead = true;
        request.body().release();
    }

    private void saved(@Nullable Failure failure) {
        isSaved = true;
        if (failure == null) {
            conversation.work();
        } else {
            conversation.abort(failure);
        }
    }

    private void tick() {
        ticker = request.loop().schedule(TICK_NANOS, this::tick);
        if (!request.socket().isActive()) {
            finish();
        } else if (++idleSeconds >= PATIENCE_SECONDS && request.body().isInTheWay()) {
            conversation.abort(Problems.unknown("Overloaded", "this node has no memory for more requests that wait"));
        } else {
            conversation.tick();
        }
    }

    private void finishIfThereIsRoom() {
        if (session.hasRoomForAnswer(answer.size())) {
            finish();
        } else {
            conversation.abort(Problems.unknown(
                    "Overloaded", "this node has no memory for these results until earlier ones have been read"));
        }
    }

    private void finish() {
        if (!reply.isDone()) {
            ticker.cancel();
            conversation.close();
            HttpReply whole = HttpReply.of(200, HttpReply.TEXT, answer.toByteArray());
            session.leave(request, whole);
            reply.complete(whole);
        }
    }
}
