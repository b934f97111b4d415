package dev.vatline.node.admin;

import dev.vatline.base.MalformedException;
import dev.vatline.platform.Address;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Dialer;
import dev.vatline.platform.Loop;
import dev.vatline.platform.Precedence;
import dev.vatline.platform.wire.FromNode;
import dev.vatline.platform.wire.ToNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An operator's lasting connection to one node. Nothing is asked twice, and once it has failed it stays so. Any thread may use it. */
public final class AdminLine {
    private static final long PATIENCE_SECONDS = 30;

    private record Question(AdminRequest request, CompletableFuture<AdminReply> reply, Loop.Timer timer) {}

    private final Loop loop;
    private final Map<Long, Question> questions = new LinkedHashMap<>();
    private @Nullable Connection welcomed;
    private @Nullable Connection dialled;
    private @Nullable AdminReply ending;
    private long lastQuestion;

    AdminLine(Loop loop, Dialer dialer, Address address, String token) {
        this.loop = loop;
        loop.execute(() -> {
            dialled = dialer.dial(address, Precedence.NODE, loop, new Listener());
            dialled.send(new ToNode.Hello(ToNode.VERSION, "", token, Long.MAX_VALUE).encode());
        });
    }

    /** It completes on the loop, and never exceptionally. */
    public CompletableFuture<AdminReply> ask(AdminRequest request) {
        CompletableFuture<AdminReply> reply = new CompletableFuture<>();
        loop.execute(() -> {
            if (ending != null) {
                reply.complete(ending);
                return;
            }
            Loop.Timer timer = loop.schedule(
                    TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS),
                    () -> end("it has not answered for " + PATIENCE_SECONDS + " seconds"));
            questions.put(++lastQuestion, new Question(request, reply, timer));
            send(lastQuestion, request);
        });
        return reply;
    }

    /** Makes a request at intervals for as long as the line lasts, and ignores the replies. */
    public void repeat(AdminRequest request, long intervalNanos) {
        loop.execute(() -> loop.schedule(intervalNanos, () -> {
            if (ending == null) {
                var _ = ask(request);
                repeat(request, intervalNanos);
            }
        }));
    }

    /** Sends a last request and closes, without waiting for its reply. */
    public CompletableFuture<AdminReply> closeWith(AdminRequest request) {
        CompletableFuture<AdminReply> reply = ask(request);
        loop.execute(() -> end("the connection was closed"));
        return reply;
    }

    private void send(long id, AdminRequest request) {
        if (welcomed != null) {
            welcomed.send(new ToNode.Administer(id, request.encode()).encode());
        }
    }

    private void end(String reason) {
        if (ending != null) {
            return;
        }
        ending = new AdminReply.Unavailable(reason);
        Objects.requireNonNull(dialled).close();
        for (long id : List.copyOf(questions.keySet())) {
            answer(id, ending);
        }
    }

    private void answer(long id, AdminReply reply) {
        Question question = questions.remove(id);
        if (question != null) {
            question.timer.cancel();
            question.reply.complete(reply);
        }
    }

    private final class Listener implements Connection.Listener {
        @Override
        public void received(Connection connection, byte[] packet) {
            try {
                switch (FromNode.decode(packet)) {
                    case FromNode.Welcome _ -> {
                        welcomed = connection;
                        questions.forEach((id, question) -> send(id, question.request));
                    }
                    case FromNode.Administered answer -> answer(answer.id(), AdminReply.decode(answer.reply()));
                    case FromNode.Refused refused -> end(refused.message());
                    case FromNode.Pong _,
                            FromNode.Outsider _,
                            FromNode.MapChanged _,
                            FromNode.Packet _,
                            FromNode.Redirect _ -> {}
                }
            } catch (MalformedException e) {
                end("its answer is malformed: " + e.getMessage());
            }
        }

        @Override
        public void closed(Connection connection, String reason) {
            end("its connection was lost: " + reason);
        }
    }
}
