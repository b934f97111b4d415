package dev.vatline.cli.programs;

import dev.vatline.api.Failure;
import dev.vatline.cli.admin.CyclesCommand;
import dev.vatline.cli.admin.Meter;
import dev.vatline.client.Client;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.Labels;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.directory.RoundProgress;
import dev.vatline.values.directory.RoundProgress.Straggler;
import dev.vatline.values.directory.RoundRequest;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Takes a round on at a given pace, until it has ended or too many of its calls have failed. */
@Command(
        name = "each",
        description = {
            "Call a method on every matching vat exactly once, or migrate their objects.",
            "",
            "That is a round. It stops when this command does, and the same command takes it up again."
                    + " With no argument, this lists the rounds."
        },
        footer = {
            "",
            "  vatline vats each 'acct/*' --name fees-may charge 150",
            "  vatline vats each 'acct/*' --migrate"
        },
        exitCodeList = {
            "0:Every vat has answered, and none has failed.",
            "1:Some call has failed or has no answer yet, no vat matches, or the cluster cannot be reached.",
            "2:The command line is wrong."
        })
final class EachCommand extends Connected {
    private static final int PAGES_A_SECOND = 5;
    private static final Duration LOOK_EVERY = Duration.ofMillis(200);
    private static final int MOST_SHOWN = 20;

    @Parameters(index = "0", arity = "0..1", paramLabel = "VATS", description = "A name, or a prefix that ends in *.")
    private @Nullable String vats;

    @Parameters(index = "1..*", paramLabel = "METHOD ARGUMENT", description = "As in 'vatline call', with no 'then'.")
    private List<String> words = new ArrayList<>();

    @Option(
            names = "--migrate",
            description = "In place of a call, run every migration that the vats' objects are due.")
    private boolean migrates;

    // Lets a round run during a backup, while a kernel is down, or with a token that may not collect. Off, since a
    // migration that calls or sets a timer could revive a dropped object.
    @Option(
            names = "--no-search",
            description =
                    "With --migrate, do not first collect cycles. Safe if no migration makes a call or sets a timer.")
    private boolean skipsSearch;

    @Option(
            names = "--name",
            paramLabel = "ROUND",
            description = "A call needs one. No vat is called twice under one name, however often this is run.")
    private @Nullable String name;

    @Option(names = "--rate", paramLabel = "RATE", description = "The most vats to call, such as 500/s.")
    private String rate = "100/s";

    @Option(
            names = "--stop-after",
            paramLabel = "FAILURES",
            description = "Call no more vats once this run has seen so many calls fail.")
    private int tolerance = 10;

    @Override
    void run(Client client) {
        if (vats == null && !migrates && name == null) {
            list(client);
            return;
        }
        if (vats == null || migrates == !words.isEmpty()) {
            throw new IllegalArgumentException("name the vats, and then either a method or --migrate");
        } else if (name == null && !migrates) {
            throw new IllegalArgumentException(
                    "give the round a --name, so that no vat is called twice if you repeat it");
        } else if (!rate.matches("[1-9]\\d{0,5}/s") || tolerance < 1) {
            throw new IllegalArgumentException("--rate must be such as 500/s, and --stop-after at least 1");
        }
        String round =
                Objects.requireNonNullElse(name, "migrate-" + Instant.now().truncatedTo(ChronoUnit.MILLIS));
        open(client, round, vats);
        if (name == null) {
            System.err.println("If this is interrupted, repeat it with --name " + round);
        }
        if (migrates && !skipsSearch) {
            CyclesCommand.collectBeforeRound(cluster(), vats, timeout());
        }
        RoundProgress progress = advance(client, round, Integer.parseInt(rate.replace("/s", "")));
        List<Straggler> stragglers = stragglers(client, round);
        print(Map.of("round", progress, "stragglers", stragglers), report(progress, stragglers));
        if (!progress.isFinished() || progress.failed() > 0 || progress.called() == 0) {
            failInTheEnd();
        }
    }

    private void open(Client client, String round, String pattern) {
        long dateMillis = dateOfJson(client, words);
        String fingerprint = Tokens.digest(String.join("\0", words));
        Scope scope =
                Objects.requireNonNull(References.handleOf(client.frontDesk())).scope();
        await(client, client.together(() -> {
            Optional<Packed> message = words.stream().findFirst().map(method -> {
                List<?> arguments = JsonValues.dated(
                        JsonValues.parse(words.subList(1, words.size()), client.frontDesk()), dateMillis);
                return Packed.of(Values.message(method, arguments, scope), scope);
            });
            return client.frontDesk().openRound(new RoundRequest(round, pattern, message, fingerprint));
        }));
    }

    /** Returns once the round has ended, has been given up for its failures, or has not moved within the timeout. */
    private RoundProgress advance(Client client, String round, int perSecond) {
        int page = Math.clamp(perSecond / PAGES_A_SECOND, 1, RoundRequest.MOST_AT_ONCE);
        RoundProgress progress = await(client, client.frontDesk().advanceRound(round, 0));
        if (progress.called() > 0) {
            System.err.println("An earlier run began it at " + progress.started() + ". " + describe(progress));
        }
        long failedBefore = progress.failed();
        Meter meter = new Meter(2);
        long movedNanos = System.nanoTime();
        while (!progress.isFinished()
                && System.nanoTime() - movedNanos < timeout().toNanos()) {
            boolean isGivingUp = progress.failed() - failedBefore >= tolerance;
            if (isGivingUp && progress.waiting() == 0) {
                break;
            }
            long startNanos = System.nanoTime();
            // Pages grow with the successes, so that a wrong call is spent on few vats.
            int count = isGivingUp ? 0 : (int) Math.min(page, tolerance + progress.succeeded());
            RoundProgress next = await(client, client.frontDesk().advanceRound(round, count));
            movedNanos = next.equals(progress) ? movedNanos : System.nanoTime();
            long calls = next.called() - progress.called();
            progress = next;
            meter.show(() -> describe(next));
            long pauseNanos = calls > 0 ? Duration.ofSeconds(calls).toNanos() / perSecond : LOOK_EVERY.toNanos();
            while (!next.isFinished() && System.nanoTime() - startNanos < pauseNanos) {
                LockSupport.parkNanos(startNanos + pauseNanos - System.nanoTime());
            }
        }
        return progress;
    }

    private List<Straggler> stragglers(Client client, String round) {
        List<Straggler> all = new ArrayList<>();
        List<Straggler> page;
        do {
            page = await(
                    client,
                    client.frontDesk()
                            .stragglers(
                                    round, all.isEmpty() ? "" : all.getLast().vat()));
            all.addAll(page);
        } while (!page.isEmpty());
        return all;
    }

    private void list(Client client) {
        List<RoundProgress> rounds = await(client, client.frontDesk().rounds()).stream()
                .flatMap(part -> await(client, part).stream())
                .sorted(Comparator.comparing(RoundProgress::started))
                .toList();
        print(
                Map.of("rounds", rounds),
                rounds.isEmpty()
                        ? "No rounds."
                        : rounds.stream().map(EachCommand::describe).collect(Collectors.joining("\n")));
    }

    private static String report(RoundProgress progress, List<Straggler> stragglers) {
        List<String> lines = new ArrayList<>(List.of(describe(progress)));
        stragglers.stream()
                .limit(MOST_SHOWN)
                .forEach(it -> lines.add(Labels.harmless("  " + it.vat() + ": "
                        + it.failure().map(Failure::getMessage).orElse("no answer yet, and 'vatline why' shows why"))));
        if (stragglers.size() > MOST_SHOWN) {
            lines.add("  and " + (stragglers.size() - MOST_SHOWN) + " more, which --json lists");
        }
        if (progress.isFinished() && progress.called() == 0) {
            lines.add("No vat matched.");
        } else if (!progress.isFinished()) {
            lines.add("The round has not ended. To go on, repeat this command with --name " + progress.name() + ".");
        }
        return String.join("\n", lines);
    }

    private static String describe(RoundProgress it) {
        return Labels.harmless("%s (%s on %s): %d succeeded, %d failed, %d waiting, and %s."
                .formatted(
                        it.name(),
                        it.method().orElse("migrations"),
                        it.vats(),
                        it.succeeded(),
                        it.failed(),
                        it.waiting(),
                        it.hasReachedAll()
                                ? "none left to call"
                                : it.last().isEmpty()
                                        ? "all left to call"
                                        : "those after " + it.last() + " left to call"));
    }
}
