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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An operator's lasting connection to one node. Nothing is asked twice, and once it has failed it stays so. Any thread may use it. */
public final class AdminLine {
    private static final long PATIENCE_SECONDS = 30;

    /** A node that is working on a request still answers pings. */
    private static final long PING_NANOS = 1_500_000_000;

    private static final int MAX_MISSED_PINGS = 2;

    private record Question(AdminRequest request, Consumer<AdminReply> then) {}

    private final Loop loop;
    private final String lossWords;
    private final Map<Long, Question> questions = new LinkedHashMap<>();
    private @Nullable Connection welcomed;
    private @Nullable Connection dialled;
    private @Nullable AdminReply ending;
    private FromNode.@Nullable Outsider outsider;
    private long lastQuestion;
    private int missedPings;

    /** @param lossWords come before the reason, if the connection fails */
    AdminLine(Loop loop, Dialer dialer, Address address, String token, String lossWords) {
        this.loop = loop;
        this.lossWords = lossWords;
        loop.execute(() -> {
            dialled = dialer.dial(address, Precedence.NODE, loop, new Listener());
            ToNode.greet(dialled, "", token, Long.MAX_VALUE);
        });
    }

    /** It completes on the loop, and never exceptionally. */
    public CompletableFuture<AdminReply> ask(AdminRequest request) {
        CompletableFuture<AdminReply> reply = new CompletableFuture<>();
        loop.execute(() -> {
            Loop.Timer timer = loop.schedule(
                    TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS),
                    () -> end("it has not answered for " + PATIENCE_SECONDS + " seconds"));
            ask(request, answer -> {
                timer.cancel();
                reply.complete(answer);
            });
        });
        return reply;
    }

    /** Closes once what was asked has been sent, without waiting for replies. */
    void close() {
        loop.execute(() -> end("the connection was closed"));
    }

    /** Makes the only request, and waits for as long as the node answers pings. The line closes after {@code then}. */
    void askOnce(AdminRequest request, Consumer<AdminReply> then) {
        loop.execute(() -> {
            loop.schedule(PING_NANOS, this::ping);
            ask(request, then.andThen(this::end));
        });
    }

    /** While it is, replies are the node's own. Only for the loop. */
    boolean isOpen() {
        return ending == null;
    }

    /** Whether the node has accepted the token. Only for the loop. */
    boolean wasWelcomed() {
        return welcomed != null;
    }

    /** What the node said of itself, if it waits to be added. Only for the loop. */
    Optional<FromNode.Outsider> outsider() {
        return Optional.ofNullable(outsider);
    }

    private void ask(AdminRequest request, Consumer<AdminReply> then) {
        if (ending != null) {
            then.accept(ending);
            return;
        }
        questions.put(++lastQuestion, new Question(request, then));
        send(lastQuestion, request);
    }

    private void ping() {
        if (++missedPings > MAX_MISSED_PINGS) {
            end(lossWords + "it does not answer");
        } else if (ending == null) {
            if (welcomed != null) {
                welcomed.send(new ToNode.Ping().encode());
            }
            loop.schedule(PING_NANOS, this::ping);
        }
    }

    private void send(long id, AdminRequest request) {
        if (welcomed != null) {
            welcomed.send(new ToNode.Administer(id, request.encode()).encode());
        }
    }

    private void end(String reason) {
        end(new AdminReply.Unavailable(reason));
    }

    private void end(AdminReply last) {
        if (ending != null) {
            return;
        }
        ending = last;
        Objects.requireNonNull(dialled).close();
        for (long id : List.copyOf(questions.keySet())) {
            answer(id, last);
        }
    }

    private void answer(long id, AdminReply reply) {
        Question question = questions.remove(id);
        if (question != null) {
            question.then.accept(reply);
        }
    }

    private final class Listener implements Connection.Listener {
        @Override
        public void received(Connection connection, byte[] packet) {
            missedPings = 0;
            try {
                switch (FromNode.decode(packet)) {
                    case FromNode.Welcome _ -> {
                        welcomed = connection;
                        questions.forEach((id, question) -> send(id, question.request));
                    }
                    case FromNode.Administered answer -> answer(answer.id(), AdminReply.decode(answer.reply()));
                    case FromNode.Refused refused
                    when refused.cause().isFinal() -> end(new AdminReply.Refused(refused.message()));
                    case FromNode.Refused refused -> end(refused.message());
                    case FromNode.Outsider node -> outsider = node;
                    case FromNode.Pong _, FromNode.MapChanged _, FromNode.Packet _, FromNode.Redirect _ -> {}
                }
            } catch (MalformedException e) {
                end(lossWords + "its answer is malformed: " + e.getMessage());
            }
        }

        @Override
        public void closed(Connection connection, String reason) {
            end(lossWords + reason);
        }
    }
}
