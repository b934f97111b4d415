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
import org.jspecify.annotations.Nullable;

/**
 * A conversation in one HTTP request, one message to a line. The answer comes when every result that was asked for is
 * known and every call is saved. Then all of its references are released.
 */
final class BatchTransport implements Transport {
    private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Request request;
    private final WebSessions.Shared session;
    private final CallerMemory.Share share;
    private final Conversation conversation;
    private final ByteArrayOutputStream answer = new ByteArrayOutputStream();
    private final CompletableFuture<HttpReply> reply = new CompletableFuture<>();
    private Loop.Timer ticker;
    private int position;
    private boolean isSaving;
    private boolean isSaved;

    BatchTransport(Request request, WebSessions.Shared session, CallerMemory.Share share) {
        this.request = request;
        this.session = session;
        this.share = share;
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
    public byte @Nullable [] receive() {
        byte[] body = request.body();
        while (position < body.length && (body[position] == '\n' || body[position] == '\r')) {
            position++;
        }
        int start = position;
        while (position < body.length && body[position] != '\n') {
            position++;
        }
        return start == position ? null : Arrays.copyOfRange(body, start, position);
    }

    @Override
    public void send(byte[] message) {
        if (answer.size() > 0) {
            answer.write('\n');
        }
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
        } else if (position == request.body().length && !isSaving) {
            isSaving = true;
            conversation.whenSent(() -> session.relay().whenSaved(this::saved));
        } else if (isSaved && conversation.isAnswered()) {
            finish();
        }
    }

    /** The client reads the reason only from an answer that succeeds. */
    @Override
    public void end(Failure reason) {
        finish();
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
        if (request.socket().isActive()) {
            conversation.tick();
        } else {
            finish();
        }
    }

    private void finish() {
        if (!reply.isDone()) {
            ticker.cancel();
            conversation.close();
            session.leave();
            reply.complete(HttpReply.of(200, HttpReply.TEXT, answer.toByteArray()));
        }
    }
}
