package dev.vatline.runtime.host;

import dev.vatline.api.Cursor;
import dev.vatline.api.Directory;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Table;
import dev.vatline.base.Names;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.service.ServiceProgram;
import dev.vatline.runtime.vat.MigrationWalk;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.NameHandle;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scalar;
import dev.vatline.values.Values;
import dev.vatline.values.directory.RoundProgress;
import dev.vatline.values.directory.RoundProgress.Straggler;
import dev.vatline.values.directory.RoundRequest;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Sends one message to every vat that matches a pattern. The turn that sends a page's calls also saves how far the round has come, so
 * no vat is called twice or passed over. A round goes on only when it is asked to, so its asker sets the pace, and stops it by falling silent.
 *
 * @param messages of the rounds that have vats left to call. One that migrates has none.
 * @param keepers the kernel at which each round of the whole cluster began
 */
record Rounds(
        Table<String, Round> rounds,
        Table<String, Packed> messages,
        Table<Callee, Straggler> stragglers,
        Table<String, Integer> keepers,
        Hosts hosts)
        implements Calls.OfRounds, Steps.OfRounds {
    record Round(String fingerprint, RoundProgress progress) {}

    record Callee(String round, String vat) {}

    /** No more are called while this many have not answered, as when they are paused. */
    static final int MOST_WAITING = 10_000;

    private static final int MOST_LISTED = 1000;
    private static final int LONGEST_REASON_CHARS = 400;

    /** A round that calls is first made known to every kernel, so that its name is not lost with this one. To migrate twice does no harm. */
    @Override
    public Promise<Void> openOwnRound(RoundRequest request) {
        List<Promise<Integer>> told =
                rounds.containsKey(request.name()) || request.message().isEmpty()
                        ? List.of()
                        : hosts.askEveryKernel(host -> host.noteKeeperOfRound(request.name(), hosts.ownKernel()));
        return told.isEmpty() ? beginRound(request, told) : hosts.after(told).beginRound(request, told);
    }

    @Override
    public Promise<Integer> noteKeeperOfRound(String name, int kernel) {
        if (!keepers.containsKey(name)) {
            keepers.put(name, kernel);
        }
        return Promise.of(Objects.requireNonNull(keepers.get(name)));
    }

    @Override
    public Promise<Void> beginRound(RoundRequest request, List<Promise<Integer>> firstKeepers) {
        if (firstKeepers.stream().anyMatch(keeper -> keeper.get() != hosts.ownKernel())) {
            throw new Refusals.RoundLost(request.name());
        }
        Round known = rounds.get(request.name());
        Optional<String> method = request.message().map(message -> Values.methodOf(message.unpack(hosts.scope())));
        if (known == null) {
            var progress = new RoundProgress(request.name(), request.vats(), method, hosts.now(), "", false, 0, 0, 0);
            rounds.put(request.name(), new Round(request.fingerprint(), progress));
            request.message().ifPresent(message -> messages.put(request.name(), message));
        } else if (!known.fingerprint.equals(request.fingerprint())
                || !known.progress.vats().equals(request.vats())
                || !known.progress.method().equals(method)) {
            throw new Refusal(
                    "the round %s began at %s with other vats or another call: repeat that, or choose a new name"
                            .formatted(request.name(), known.progress.started()));
        }
        return Promise.done();
    }

    @Override
    public Promise<RoundProgress> advanceOwnRound(String name, int count) {
        RoundProgress progress = round(name).progress;
        if (count == 0 || progress.hasReachedAll() || progress.waiting() >= MOST_WAITING) {
            return Promise.of(progress);
        }
        Promise<List<Directory.Entry>> page =
                hosts.at(hosts.ownKernel()).list(progress.vats().replace("*", ""), progress.last(), count, "");
        return hosts.after(page).callPage(name, progress.last(), count, page);
    }

    /** Only release 0.6.0 saves this step. */
    @Override
    public Promise<RoundProgress> listAgain(String name, int count) {
        return Promise.of(round(name).progress);
    }

    @Override
    public Promise<RoundProgress> callPage(String name, String after, int count, Promise<List<Directory.Entry>> page) {
        Round round = round(name);
        RoundProgress progress = round.progress;
        if (page.failure().map(Failure::type).equals(Optional.of(Refusals.ListOvertaken.class.getSimpleName()))) {
            // Its asker asks again. A timer here would have no caller to give the page's calls.
            return Promise.of(progress);
        }
        List<Directory.Entry> entries = page.get();
        if (isOvertaken(progress, after)) {
            return Promise.of(progress);
        }
        List<String> vats = entries.stream()
                .filter(entry -> Grant.matches(List.of(progress.vats()), entry.name()))
                .filter(entry -> !ServiceProgram.isNamed(entry.program()))
                .map(Directory.Entry::name)
                .toList();
        Packed call = messages.get(name);
        vats.forEach(vat -> send(new Callee(name, vat), call));
        boolean isLast = entries.size() < count || !progress.vats().endsWith("*");
        if (isLast) {
            messages.remove(name);
        }
        String last = entries.isEmpty() ? after : entries.getLast().name();
        return Promise.of(save(round, progress.reaching(last, isLast, vats.size())));
    }

    /** Whether another request has taken the round on while this one's page was listed. */
    private static boolean isOvertaken(RoundProgress progress, String after) {
        return progress.hasReachedAll() || !progress.last().equals(after);
    }

    private void send(Callee callee, @Nullable Packed call) {
        TurnScope scope = hosts.scope();
        Value message = call == null ? MigrationWalk.start(Names.host(hosts.ownKernel()), scope) : call.unpack(scope);
        NameHandle root = References.exported(hosts.awaitShardOf(callee.vat).find(callee.vat, Reach.UNLIMITED), scope);
        Promise<?> result = References.promise(scope.call(root, message), Scalar.ANY);
        stragglers.put(callee, new Straggler(callee.vat, Optional.empty()));
        hosts.after(result).roundAnswered(callee, result);
    }

    @Override
    public void roundAnswered(Callee callee, Promise<?> result) {
        Optional<Failure> failure = result.failure().map(Rounds::shortened);
        if (failure.isPresent()) {
            stragglers.put(callee, new Straggler(callee.vat, failure));
        } else {
            stragglers.remove(callee);
        }
        Round round = round(callee.round);
        var _ = save(round, round.progress.answered(failure.isEmpty()));
    }

    @Override
    public Promise<List<Straggler>> stragglersOfOwnRound(String name, String after) {
        var _ = round(name);
        Cursor all = stragglers.startingWith(name);
        Cursor rest = new Cursor(
                stragglers.range(new Callee(name, after + '\0'), null).from(), all.to(), false);
        return Promise.of(stragglers.read(rest, MOST_LISTED).rows().stream()
                .map(Table.Row::value)
                .toList());
    }

    @Override
    public Promise<List<RoundProgress>> listRoundsOfShard() {
        return Promise.of(rounds.read(rounds.all(), MOST_LISTED).rows().stream()
                .map(row -> row.value().progress)
                .toList());
    }

    private RoundProgress save(Round round, RoundProgress progress) {
        rounds.put(progress.name(), new Round(round.fingerprint, progress));
        return progress;
    }

    private Round round(String name) {
        Round round = rounds.get(name);
        if (round == null) {
            throw new Refusal("there is no round " + Values.quote(name));
        }
        return round;
    }

    private static Failure shortened(Failure failure) {
        int[] start = failure.message().codePoints().limit(LONGEST_REASON_CHARS).toArray();
        return new Failure(failure.certainty(), failure.type(), new String(start, 0, start.length), failure.origin());
    }
}
