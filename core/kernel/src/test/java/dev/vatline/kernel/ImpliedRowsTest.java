package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.rig.Script;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ann awaits Bob's answer, which is a promise that he has yet to resolve. */
class ImpliedRowsTest {
    private final Script script = new Script(new Settings(0, 100, 900, 600_000, 600_000, 600_000));
    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 2);
    private final List<Outcome> answers = new ArrayList<>();
    private long result;
    private Act.MakePromise made;

    @BeforeEach
    void annAsks() {
        script.on("ask", play -> {
            result = play.call(play.argument(0), value("hold"));
            play.await(result, value("answered", result));
        });
        script.on("hold", play -> {
            made = play.makePromise();
            play.act(new Act.Save(bob, value("state", made.resolver())));
            play.returns(made.promise());
        });
        script.on("release", play -> play.act(new Act.Resolve(made.resolver(), new Outcome.Data(value("yes")))));
        script.on("forget", play -> play.act(new Act.Save(bob, value("state"))));
        script.on("answered", play -> answers.add(play.delivery.outcome(result)));
        script.client.tell(ann, "ask", bob);
        script.settle();
    }

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void theResultHasNoEntryAndThePromiseHasOnlyItsPlace() {
        assertThat(keys(1, Space.CONTINUATIONS)).hasSize(1);
        assertThat(keys(1, Space.ENTRIES)).noneMatch(key -> key.minor() == result);
        assertThat(keys(2, Space.PLACES)).hasSize(1);
        assertThat(keys(2, Space.EXPORTS)).containsExactly(new Key(bob, 0));
        assertThat(keys(2, Space.WATCHERS)).isEmpty();
    }

    @Test
    void anOperatorSeesTheEntry() {
        assertThat(script.kernel(1).census().promiseEntries()).isOne();
        long vat = keys(1, Space.CONTINUATIONS).getFirst().major();
        for (Query query : List.of(
                Query.of(Range.all(Space.ENTRIES)),
                Query.of(Range.under(Space.ENTRIES, vat, result)),
                Query.of(Range.row(Space.ENTRIES, vat, result)),
                Query.of(Query.Sieve.HOLDERS, result, List.of(Range.all(Space.ENTRIES))))) {
            assertThat(script.kernel(1).examine(query).facts())
                    .filteredOn(fact -> fact instanceof Fact.Holding entry && entry.name() == result)
                    .hasSize(1);
        }
        assertThat(script.kernel(1)
                        .examine(Query.of(Range.under(Space.ENTRIES, vat, result + 1)))
                        .facts())
                .isEmpty();
    }

    @Test
    void theAnswerComesAfterBothVatsHaveMoved() {
        script.client.await(script.move(ann, 1, 0));
        script.client.await(script.move(bob, 2, 1));
        script.settle();
        assertThat(script.kernel(1).census().promiseEntries()).isZero();

        script.client.tell(bob, "release");
        script.settle();
        assertThat(answers).containsExactly(new Outcome.Data(value("yes")));
        script.client.await(script.move(ann, 0, 1));
        script.client.await(script.move(bob, 1, 2));
    }

    @Test
    void aDroppedResolverBreaksThePromise() {
        script.client.tell(bob, "forget");
        script.settle();
        assertThat(answers).singleElement().isInstanceOf(Outcome.Failure.class);
    }

    @Test
    void eachOfManyObjectsLivesUntilItsLastStepHasRunInAnotherKernel() {
        long objects = script.rig.total(Census::objects);
        script.on("make", play -> {
            for (int count = 0; count < 5; count++) {
                long object = play.makeObject();
                for (long minutes = 1; minutes <= 2; minutes++) {
                    play.act(new Act.Await(
                            play.delivery.fresh(Names.Kind.RECORD),
                            object,
                            value("ring"),
                            new long[0],
                            1,
                            play.delivery.timeMillis() + minutes * 60_000));
                }
            }
        });
        script.client.ask(ann, "make");
        script.client.await(script.move(ann, 1, 0));

        script.rig.clock.runFor(90_000);
        assertThat(script.rig.total(Census::objects)).isEqualTo(objects + 5);
        script.rig.clock.runFor(60_000);
        assertThat(script.seen).hasSize(10);
        assertThat(script.rig.total(Census::objects)).isEqualTo(objects);
        script.client.await(script.move(ann, 0, 1));
    }

    private List<Key> keys(int kernel, Space space) {
        List<Key> keys = new ArrayList<>();
        space.forEach(script.rig.machines.get(kernel).rows, (key, _) -> keys.add(key));
        return keys;
    }
}
