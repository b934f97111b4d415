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
import org.jspecify.annotations.Nullable;

/** Gives the console the start of a story. It asks under the reader's own token, so a host checks the right. */
public final class StoryPage {
    /**
     * Its values are text, since a browser would round long numbers and reorder keys.
     *
     * @param ending the later one, if that is known
     * @param result JSON, or a failure's words
     */
    private record Line(
            String time,
            String vat,
            String method,
            @Nullable String arguments,
            Story.Ending ending,
            String result,
            @Nullable String holder,
            boolean isDirect,
            String program,
            String version) {
        static Line of(Story.Turn turn) {
            Story.Ending ending = Objects.requireNonNullElse(turn.laterEnding(), turn.ending());
            return new Line(
                    turn.time(),
                    turn.vat(),
                    turn.method(),
                    turn.arguments() == null ? null : JsonValues.write(turn.arguments()),
                    ending,
                    ending == Story.Ending.FAILED ? String.valueOf(turn.result()) : JsonValues.write(turn.result()),
                    turn.holder(),
                    turn.isDirect(),
                    turn.program(),
                    turn.version());
        }
    }

    private record Shown(List<Line> turns, boolean hasMore, boolean mayLackTurns) {}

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
        byte[] json = JsonValues.writeLine(
                new Shown(
                        story.turns().stream().map(Line::of).toList(),
                        story.rest().isPresent(),
                        story.mayLackTurns()),
                call::hasRoomFor);
        if (json == null) {
            throw Rejection.noRoomForAnswer();
        }
        return HttpReply.of(200, HttpReply.JSON, json);
    }
}
