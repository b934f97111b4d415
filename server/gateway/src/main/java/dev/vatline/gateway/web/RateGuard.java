package dev.vatline.gateway.web;

import dev.vatline.node.access.Rates;
import dev.vatline.node.access.Token;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;

/** Refuses the POSTs that are over their holder's rate. One that it lets through can still wait in its session. */
record RateGuard(Rates rates, WebRoutes.Handler handler) implements WebRoutes.Handler {
    @Override
    public CompletionStage<HttpReply> handle(Request request) {
        Token token = request.caller().token();
        // One with a ticket was counted when it was given that, and a copy of it may have run.
        boolean isCounted = request.parameter(Request.TICKET_PARAMETER) != null
                && request.header(Request.KEY_HEADER) == null
                && !request.path().equals(Request.BATCH_PATH);
        long waitNanos = isCounted || token.callsPerSecond().isEmpty()
                ? 0
                : rates.meterOf(token).take(1);
        if (waitNanos > 0) {
            throw Rejection.overRate(Math.ceilDiv(waitNanos, TimeUnit.SECONDS.toNanos(1)));
        }
        return handler.handle(request);
    }
}
