package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Breakage;
import dev.vatline.kernel.examine.Excerpt;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.MemoryRows;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What an operator reads in a kernel's rows, and can break there. The client is in kernel 0, Ann in 1 and Bob in 2. */
class FactsTest {
    private final Script script = new Script();
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 2);

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void anUnresolvedPromiseShowsItsResolverItsQueueAndItsHolders() {
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("fields", play.argument(0)))));
        Act.MakePromise made = client.makePromise();
        long result = client.call(made.promise(), value("queued", bob));
        client.tell(ann, "keep", made.promise());
        script.settle();

        Fact.Home home = one(0, Range.row(Space.PLACES, made.promise(), 0), Fact.Home.class);
        Fact.Resting call = one(0, Range.under(Space.HELD, made.promise()), Fact.Resting.class);
        Fact.Subscription watch = one(0, Range.under(Space.WATCHERS, home.roster()), Fact.Subscription.class);
        Fact.Holding entry = one(
                1,
                Query.of(Query.Sieve.HOLDERS, made.promise(), List.of(Range.all(Space.ENTRIES))),
                Fact.Holding.class);
        assertThat(home)
                .returns(false, Fact.Home::isResolved)
                .returns(made.resolver(), Fact.Home::cause)
                .returns(1L, Fact.Home::queuedFrames)
                .returns(call.sizeBytes(), Fact.Home::queuedBytes)
                .returns(made.promise(), Fact.Home::firstTicket)
                .returns(Names.NONE, Fact.Home::forwarder);
        assertThat(call)
                .returns(result, Fact.Resting::place)
                .returns(result, Fact.Resting::ticket)
                .returns(made.promise(), Fact.Resting::seam);
        assertThat(call.references()).containsExactly(bob);
        assertThat(entry)
                .returns(watch.ticket(), Fact.Holding::ticket)
                .returns(true, Fact.Holding::hasPlace)
                .returns(false, Fact.Holding::isKept)
                .returns("", Fact.Holding::failure);
        assertThat(script.kernel(0).census().promiseEntries())
                .as("two places, two handles, a second watcher and a call")
                .isEqualTo(6);
        assertThat(script.kernel(1).census().promiseEntries())
                .as("a handle and its ticket")
                .isEqualTo(2);
        assertThat(concerning(0, Space.WATCHERS, entry.ticket())).containsExactly(watch);
        assertThat(concerning(0, Space.WATCHERS, result)).isEmpty();
        assertThat(concerning(0, Space.PLACES, home.roster())).hasSize(1);
        assertThat(concerning(0, Space.PLACES, made.promise())).hasSize(1);
        assertThat(concerning(0, Space.HELD, result)).hasSize(1);
        assertThat(concerning(0, Space.HELD, bob)).hasSize(1);
        assertThat(concerning(0, Space.HELD, made.promise())).hasSize(1);
        assertThat(concerning(0, Space.HELD, ann)).isEmpty();
        assertThat(concerning(0, Space.VATS, ann)).isEmpty();
        assertThat(concerning(1, Space.STATES, made.promise())).hasSize(1);
        assertThat(concerning(1, Space.STATES, bob)).isEmpty();
    }

    @Test
    void savedValuesAreCutToTheSizeThatWasAskedFor() {
        script.on("save", play -> {
            play.act(new Act.Put(play.self(), new byte[] {7}, value("a long row", play.argument(0))));
            play.await(play.argument(1), value("later", play.argument(0)));
        });
        long promise = client.makePromise().promise();
        client.tell(ann, "save", bob, promise);
        script.settle();

        Fact.Saved row = one(1, Query.of(Range.under(Space.OBJECT_ROWS, ann)).withValues(6), Fact.Saved.class);
        Fact.Continuing step = one(1, Range.all(Space.CONTINUATIONS), Fact.Continuing.class);
        assertThat(row.key()).containsExactly(7);
        assertThat(row.value().bytes()).asString().isEqualTo("a long");
        assertThat(row.value()).returns(10, Excerpt::sizeBytes).returns(false, Excerpt::isWhole);
        assertThat(step.message().isWhole()).isTrue();
        assertThat(step).returns(false, Fact.Continuing::awaitsCut).returns(false, Fact.Continuing::hasFailed);
        assertThat(concerning(1, Space.CONTINUATIONS, bob)).hasSize(1);
        assertThat(concerning(1, Space.CONTINUATIONS, ann)).isEmpty();
    }

    @Test
    void aSettledPromiseShowsItsValueAndKeepsThatAlive() {
        script.on("box", play -> play.returns(new Outcome.Data(play.delivery.message())));
        script.on("same", play -> play.returns(play.argument(0)));
        long boxed = client.call(ann, value("box", bob));
        long same = client.call(ann, value("same", bob));
        long broken = client.call(boxed, value("m"));
        script.settle();
        long session = one(0, Range.all(Space.SESSIONS), Fact.Attendance.class).vat();

        assertThat(one(0, Range.row(Space.ENTRIES, session, broken), Fact.Holding.class))
                .returns(true, Fact.Holding::isKept)
                .returns(false, Fact.Holding::hasPlace)
                .returns("NotCallable: " + Errors.notCallable().message(), Fact.Holding::failure);
        for (long promise : List.of(boxed, same)) {
            Fact.Holding entry = one(0, Range.row(Space.ENTRIES, session, promise), Fact.Holding.class);
            assertThat(entry.value().references()).containsExactly(bob);
        }
    }

    @Test
    void aLinkThatIsHeldUpShowsItsFramesAndWhatWaitsForThemAtTheGate() {
        script.on("relay", play -> play.tell(play.argument(0), "second"));
        script.settle();
        script.rig.network.freeze(0, 2, 3000);
        client.tell(bob, "first");
        client.tell(ann, "relay", bob);
        script.rig.clock.runFor(500);
        script.rig.machines.getFirst().use(_ -> {});

        Fact.Outgoing link = one(0, Range.row(Space.LINKS, 2, 0), Fact.Outgoing.class);
        Fact.Resting first = one(0, Range.under(Space.OUTBOXES, 2), Fact.Resting.class);
        Fact.Resting parked =
                (Fact.Resting) facts(2, Query.of(Range.all(Space.PARKED))).getFirst();
        assertThat(link).returns(1L, Fact.Outgoing::frames).returns(500L, Fact.Outgoing::stalledMillis);
        assertThat(first.messages().getFirst().bytes()).asString().isEqualTo("first");
        assertThat(parked.obstacle().subject()).isEqualTo(Position.of(0, first.index()));
        assertThat(one(2, Range.row(Space.ARRIVALS, 0, 0), Fact.Incoming.class).received())
                .isEqualTo(first.index() - 1);
        assertThat(script.kernel(2).census().heldFrames())
                .isEqualTo(facts(2, Query.of(Range.all(Space.PARKED))).size());
        assertThat(Recount.check(Map.of(0, script.rig.machines.get(0).rows)))
                .anyMatch(problem -> problem.startsWith("not at rest"));
    }

    @Test
    void aClientThatIsAwayShowsSinceWhenAndItsOpenCalls() {
        Caller worker = script.caller(1, "worker", true);
        script.on("call", play -> play.tell(play.argument(0), "job"));
        worker.tell(script.find(worker, "ann"), "call", worker.export());
        script.settle();
        assertThat(one(1, Range.all(Space.SESSIONS), Fact.Attendance.class).isConnected())
                .isTrue();
        long diedMillis = script.rig.clock.wallMillis();
        worker.line.die();
        script.settle();

        assertThat(one(1, Range.all(Space.SESSIONS), Fact.Attendance.class))
                .returns(false, Fact.Attendance::isConnected)
                .returns(diedMillis, Fact.Attendance::sinceMillis)
                .returns(diedMillis + Settings.DEFAULT.lastingSessionMillis(), Fact.Attendance::expiresMillis)
                .returns(1L, Fact.Attendance::openCalls);
        assertThat(one(1, Range.all(Space.OPEN_CALLS), Fact.Resting.class).kind())
                .isEqualTo(Fact.Resting.Kind.CALL);
        assertThat(script.kernel(1).census())
                .returns(1L, Census::heldFrames)
                .returns(1L, Census::vats)
                .returns(1L, Census::sessions);
    }

    @Test
    void aPromiseBreaksAtItsPlaceAndAResultOnlyAtItsCallWhichStillRuns() {
        Act.MakePromise made = client.makePromise();
        Act.MakePromise other = client.makePromise();
        long result = client.call(made.promise(), value("m"));
        script.settle();

        assertThat(breaks(Space.PLACES, result, 0, result)).isFalse();
        assertThat(breaks(Space.HELD, made.promise(), 0, other.promise())).isFalse();
        assertThat(breaks(Space.HELD, made.promise(), 0, result)).isTrue();
        assertThat(breaks(Space.HELD, made.promise(), 0, result)).isFalse();
        assertThat(breaks(Space.PLACES, other.promise(), 0, other.promise())).isTrue();
        client.resolve(made, ann);
        script.settle();

        assertThat(List.of(client.await(result), client.await(other.promise())))
                .containsOnly(Errors.brokenByOperator("stuck"));
        assertThat(script.seen).containsExactly("m");
    }

    @Test
    void aResultAlsoBreaksWhileAClientHasItsCall() {
        long result = client.call(client.export(), value("m"));
        script.settle();
        Fact.Resting call = one(0, Range.all(Space.OPEN_CALLS), Fact.Resting.class);

        assertThat(breaks(call.space(), call.owner(), call.index(), result)).isTrue();
        assertThat(client.await(result)).isEqualTo(Errors.brokenByOperator("stuck"));
    }

    @Test
    void aRecountNoticesARowThatIsMissing() {
        script.on("keep", play -> play.act(new Act.Save(play.self(), value("", play.argument(0), play.argument(1)))));
        client.tell(ann, "keep", bob, client.makePromise().promise());
        script.settle();

        for (Space space : List.of(Space.STATES, Space.ENTRIES, Space.TICKETS, Space.EXPORTS)) {
            MemoryRows damaged = script.rig.machines.get(1).rows.copy();
            damaged.all().stream()
                    .filter(row -> row.key()[0] == space.code())
                    .forEach(row -> damaged.delete(row.key()));

            assertThat(Recount.check(
                            Map.of(0, script.rig.machines.get(0).rows, 1, damaged, 2, script.rig.machines.get(2).rows)))
                    .as("without %s", space)
                    .isNotEmpty();
        }
    }

    private boolean breaks(Space space, long owner, long index, long name) {
        boolean[] isBroken = new boolean[1];
        script.rig
                .machines
                .getFirst()
                .use(kernel -> isBroken[0] = kernel.breakPromise(new Breakage(space, owner, index, name, "stuck")));
        return isBroken[0];
    }

    private List<Fact> concerning(int kernel, Space space, long name) {
        return facts(kernel, Query.of(Query.Sieve.CONCERNING, name, List.of(Range.all(space))));
    }

    private <F extends Fact> F one(int kernel, Range range, Class<F> type) {
        return one(kernel, Query.of(range), type);
    }

    private <F extends Fact> F one(int kernel, Query query, Class<F> type) {
        List<Fact> facts = facts(kernel, query);
        assertThat(facts).hasSize(1);
        return type.cast(facts.getFirst());
    }

    private List<Fact> facts(int kernel, Query query) {
        return script.kernel(kernel).examine(query).facts();
    }
}
