package dev.vatline.gateway.web;

import dev.vatline.node.access.Rates;
import dev.vatline.node.access.Token;
import dev.vatline.runtime.Grant;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** What the web port serves. A path that ends in {@code *} matches all that start as it does; the longest match wins. */
public final class WebRoutes {
    /** Runs on the request's loop, and must not block. It may answer later, from any thread. */
    public interface Handler {
        /** A {@link Rejection}, thrown or in the stage, is answered as it says. */
        CompletionStage<HttpReply> handle(Request request);
    }

    /** @param isShared whether pages of other origins may use it */
    record Route(HttpMethod method, String path, Access access, int bodyBytes, boolean isShared, Handler handler) {
        boolean matches(String asked) {
            return Grant.matches(List.of(path), asked);
        }
    }

    private final List<Route> routes = new ArrayList<>();
    private final Rates rates = new Rates(System::nanoTime);

    /** It answers HEAD too. */
    public void get(String path, Access access, Handler handler) {
        routes.add(new Route(HttpMethod.GET, path, access, 0, false, handler));
    }

    /** The body is read only once the token has been accepted. */
    public void post(String path, Access access, int bodyBytes, Handler handler) {
        routes.add(new Route(HttpMethod.POST, path, access, bodyBytes, false, handler));
    }

    /** A POST for any token, that pages of other origins may make too. It counts toward its holder's rate. */
    public void sharedPost(String path, int bodyBytes, Handler handler) {
        routes.add(new Route(HttpMethod.POST, path, Access.ANY_TOKEN, bodyBytes, true, new RateGuard(rates, handler)));
    }

    /** Counts more calls of a shared POST than the one that it was let in as. */
    public void charge(Request request, int calls) {
        Token token = request.caller().token();
        if (token.callsPerSecond().isPresent()) {
            rates.meterOf(token).charge(calls);
        }
    }

    /** A GET for any token, that pages of other origins may make too. */
    public void sharedGet(String path, Handler handler) {
        routes.add(new Route(HttpMethod.GET, path, Access.ANY_TOKEN, 0, true, handler));
    }

    /** The routes of the longest path that matches, one for each method. */
    List<Route> at(String path) {
        List<Route> found = new ArrayList<>(2);
        for (Route route : routes) {
            if (route.matches(path)) {
                int longer = found.isEmpty() ? 0 : rank(route) - rank(found.getFirst());
                if (longer > 0) {
                    found.clear();
                }
                if (longer >= 0) {
                    found.add(route);
                }
            }
        }
        return found;
    }

    private static int rank(Route route) {
        return route.path.endsWith("*") ? route.path.length() : Integer.MAX_VALUE;
    }
}
