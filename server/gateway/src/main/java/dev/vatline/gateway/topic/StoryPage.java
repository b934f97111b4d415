package dev.vatline.gateway.topic;

import dev.vatline.api.Promise;
import dev.vatline.gateway.call.CallAnswer;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.gateway.session.SharedCall;
import dev.vatline.gateway.session.WebSessions;
import dev.vatline.gateway.web.Access;
import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.WebRoutes;
import dev.vatline.values.topic.Story;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Gives the console the start of a story. It asks under the reader's own token, so a host checks the right. */
public final class StoryPage {
    private record Shown(List<Story.Turn> turns, boolean hasMore) {}

    private StoryPage() {}

    public static void addRoutes(WebRoutes routes, WebSessions sessions) {
        routes.get("/console/api/history", Access.OBSERVER, request -> {
            String key = Objects.requireNonNullElse(request.parameter("key"), "");
            SharedCall call = new SharedCall(request, sessions);
            call.whenThereIsRoom(() -> {
                Promise<Story> story = call.hold(call.relay().frontDesk().history(key, Optional.empty()));
                call.whenSettled(
                        story,
                        () -> call.reply()
                                .complete(story.failure()
                                        .map(CallAnswer::show)
                                        .orElseGet(() -> show(story.get(), call))));
            });
            return call.reply();
        });
    }

    private static HttpReply show(Story story, SharedCall call) {
        byte[] json = JsonValues.writeLine(new Shown(story.turns(), story.rest().isPresent()), call::hasRoomFor);
        if (json == null) {
            throw Rejection.noRoomForAnswer();
        }
        return HttpReply.of(200, HttpReply.JSON, json);
    }
}
