package dev.vatline.gateway.session;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Request;
import dev.vatline.gateway.web.WebRoutes;
import dev.vatline.values.directory.FrontDesk.Ticket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletionStage;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Runs a POST at most once. Browsers, curl and Java send one again, unasked, when its connection drops before the answer, and
 * the copy looks just like a second request that the caller meant. So a POST is first redirected to an address with a ticket
 * in it, and runs only if it is the first to use that ticket, on whichever node.
 *
 * @param refusal the answer to a request that is not run
 */
public record ResendGuard(
        WebSessions sessions,
        WebRoutes.Handler handler,
        BiFunction<Request, Failure, CompletionStage<HttpReply>> refusal)
        implements WebRoutes.Handler {
    /** For a caller whose HTTP client does not follow it. */
    private static final byte[] REDIRECTED = """
            {"error":{"type":"Redirected","message":"nothing has run yet. Follow the redirect, as curl -L does, or send an \
            Idempotency-Key to /call","certainty":"NOT_RUN","origin":"gateway"}}
            """.getBytes(StandardCharsets.UTF_8);

    private static final Pattern TICKET = Pattern.compile("(\\d{1,5})\\.(\\d{1,19})\\.(\\d{1,2})");

    @Override
    public CompletionStage<HttpReply> handle(Request request) {
        String ticket = request.parameter(Request.TICKET_PARAMETER);
        try {
            return ticket == null ? redirect(request) : use(request, parse(ticket));
        } catch (Rejection rejection) {
            throw ticket == null ? rejection : rejection.ofPossibleCopy();
        }
    }

    private CompletionStage<HttpReply> redirect(Request request) {
        request.body().release();
        var call = new SharedCall(request, sessions);
        call.whenThereIsRoom(() ->
                call.session().newTickets().take(call, ticket -> answer(call, redirect(request, ticket))));
        return call.reply();
    }

    private CompletionStage<HttpReply> redirect(Request request, Promise<Ticket> ticket) {
        return ticket.failure()
                .map(failure -> refusal.apply(
                        request, new Failure(Failure.Certainty.NOT_RUN, "Unavailable", failure.message(), "gateway")))
                .orElseGet(() -> HttpReply.of(307, HttpReply.JSON, REDIRECTED)
                        .with("Location", location(request, ticket.get()))
                        .now());
    }

    private CompletionStage<HttpReply> use(Request request, Ticket ticket) {
        var call = new SharedCall(request, sessions);
        call.giveWayWith(() -> Rejection.overloaded().ofPossibleCopy());
        call.whenThereIsRoom(() -> call.session().usedTickets(ticket.kernel()).ask(call, ticket, isFirst -> {
            call.handOver();
            answer(
                    call,
                    isFirst.succeeded() && isFirst.get()
                            ? handler.handle(request)
                            : refusal.apply(request, notRunAgain(isFirst)));
        }));
        return call.reply();
    }

    private static Failure notRunAgain(Promise<Boolean> isFirst) {
        return isFirst.failure()
                .map(failure -> new Failure(Failure.Certainty.UNKNOWN, failure.type(), failure.message(), "gateway"))
                .orElse(new Failure(
                        Failure.Certainty.UNKNOWN,
                        "Resent",
                        "the connection dropped, and the HTTP client sent this request again. The copy did not run, and the first may have",
                        "gateway"));
    }

    private static void answer(SharedCall call, CompletionStage<HttpReply> reply) {
        var _ = reply.handle((value, failure) ->
                failure == null ? call.reply().complete(value) : call.reply().completeExceptionally(failure));
    }

    /**
     * It is relative, so that it also holds behind a proxy. Java resolves a bare query against the path's parent, so only a
     * browser, which always sends {@code Origin}, is given one.
     */
    private static String location(Request request, Ticket ticket) {
        String path = request.path();
        String name = request.header("origin") == null ? path.substring(path.lastIndexOf('/') + 1) : "";
        return name + "?" + Request.TICKET_PARAMETER + "=" + ticket.kernel() + "." + ticket.book() + "."
                + ticket.page();
    }

    private static Ticket parse(String text) {
        Matcher parts = TICKET.matcher(text);
        if (!parts.matches()) {
            throw new Rejection(400, "BadRequest", "this is not a ticket that a node gave");
        }
        return new Ticket(
                Integer.parseInt(parts.group(1)),
                Long.parseUnsignedLong(parts.group(2)),
                Integer.parseInt(parts.group(3)));
    }
}
