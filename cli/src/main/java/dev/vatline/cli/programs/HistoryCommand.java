package dev.vatline.cli.programs;

import dev.vatline.api.Cursor;
import dev.vatline.cli.Json;
import dev.vatline.client.Client;
import dev.vatline.node.metadata.Labels;
import dev.vatline.values.topic.Story;
import dev.vatline.wire.Requester;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code vatline history}. */
@Command(name = "history", description = "Show the turns that were recorded under a key. It needs the role history.")
public final class HistoryCommand extends Connected {
    /** A story, as {@code --json} prints it. */
    record Told(List<Story.Turn> turns, boolean mayLackTurns) {}

    @Parameters(
            paramLabel = "KEY",
            description = "A recorded method's key, a request's idempotency key, or a vat's name.")
    private String key = "";

    @Override
    void run(Client client) {
        List<Story> pages = new ArrayList<>();
        Optional<Cursor> rest = Optional.empty();
        do {
            Story page = await(client, client.frontDesk().history(key, rest));
            pages.add(page);
            rest = page.rest();
        } while (rest.isPresent());
        List<Story.Turn> turns = Story.turnsOf(pages);
        boolean mayLackTurns = pages.stream().anyMatch(Story::mayLackTurns);
        print(new Told(turns, mayLackTurns), tell(turns, mayLackTurns));
    }

    static String tell(List<Story.Turn> turns, boolean mayLackTurns) {
        String lines = turns.isEmpty()
                ? "Nothing is recorded under this key."
                : turns.stream()
                        .map(HistoryCommand::describe)
                        .map(Labels::harmless)
                        .collect(Collectors.joining("\n"));
        return mayLackTurns
                ? lines + "\nNote: a kernel was abandoned, so any turns from before that may be missing."
                : lines;
    }

    static String describe(Story.Turn turn) {
        String arguments = turn.arguments() == null
                ? "too large to keep"
                : turn.arguments().stream().map(HistoryCommand::json).collect(Collectors.joining(", "));
        String outcome = describe(turn.ending(), turn.result())
                + (turn.laterEnding() == null ? "" : ", and then " + describe(turn.laterEnding(), turn.result()));
        return "%s  %s  %s %s%s(%s) %s  [%s %.12s]%s"
                .formatted(
                        turn.time(),
                        turn.holder() == null ? "unknown" : (turn.isDirect() ? "" : "for ") + turn.holder(),
                        turn.vat(),
                        turn.isStep() ? "step " : "",
                        turn.method(),
                        arguments,
                        outcome,
                        turn.program(),
                        turn.version(),
                        turn.depth() == Requester.Story.MOST_DEPTH ? " (what followed is not recorded)" : "");
    }

    private static String describe(Story.Ending ending, @Nullable Object result) {
        return switch (ending) {
            case RETURNED -> "returned " + json(result);
            case WENT_ON -> "went on";
            case FAILED -> "failed with " + result;
        };
    }

    private static String json(@Nullable Object value) {
        return value == null ? "null" : Json.line(value);
    }
}
