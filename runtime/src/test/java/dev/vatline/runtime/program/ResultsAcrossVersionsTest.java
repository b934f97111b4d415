package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.Outcomes;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A step that cannot read a result is parked if another version may have meant it, and otherwise fails. */
class ResultsAcrossVersionsTest {
    private static final String SOURCE = """
            record Money(BigDecimal amount) { Money { %s } }
            enum State { BOOKED }
            interface Payee extends Remote { Promise<State> deposit(); }
            interface I extends Remote {
              void pay(Payee payee);
              void await(Promise<Long> paid); void price(Promise<Money> price); void book(Promise<State> state);
              void poll(Promise<Long> paid); void renew(Promise<Long> paid); void keep(Promise<Long> paid);
            }
            interface S {
              void paid(Promise<State> state);
              void settle(Promise<Long> paid); void note(Promise<Money> price); void booked(Promise<State> state);
              void check(Promise<Long> paid); void replace(Promise<Long> paid); void checkKept();
            }
            class A extends Durable<S> implements I, S {
              long total; Money last; State state; Promise<Long> kept;
              public void pay(Payee payee) { paid(payee.deposit()); }
              public void paid(Promise<State> p) { if (p.isSettled()) booked(p); else within(Duration.ofSeconds(1), p).paid(p); }
              public void book(Promise<State> state) { after(state).booked(state); }
              public void booked(Promise<State> booked) { state = booked.get(); }
              public void poll(Promise<Long> paid) { within(Duration.ofSeconds(1), paid).check(paid); }
              public void check(Promise<Long> paid) { if (paid.isSettled()) settle(paid); else poll(paid); }
              public void renew(Promise<Long> paid) { within(Duration.ofSeconds(1), paid).replace(paid); }
              public void replace(Promise<Long> paid) { await(Durable.<Long>newPromise().promise()); }
              public void keep(Promise<Long> paid) { kept = paid; within(Duration.ofSeconds(1), paid).checkKept(); }
              public void checkKept() { if (kept.isSettled()) settle(kept); else keep(kept); }
              public void await(Promise<Long> paid) { after(paid).settle(paid); }
              public void price(Promise<Money> price) { after(price).note(price); }
              public void settle(Promise<Long> paid) { total += paid.get(); }
              public void note(Promise<Money> price) { last = price.get(); }
            }""";

    record Money(BigDecimal amount) {}

    private LoadedProgram program = LoadedProgram.load(Jars.compile(SOURCE.formatted("")));
    private String digest = "first";
    private Optional<Set<String>> doubtful = Optional.empty();
    private final Bench bench = new Bench("app", this::run);
    private final long object = bench.create("app.A");

    @Test
    void oneThatTheRunningVersionSavedFails() {
        Turn turn = resume(save("await"), "text");

        assertThat(turn.isParked()).isFalse();
        assertThat(((Outcome.Failure) turn.outcome()).type()).isEqualTo("WrongType");
    }

    @Test
    void oneThatWaitedAgainInTheSameVersionOrForANewPromiseFails() {
        assertThat(resume(timeOut(save("poll")), "text").isParked()).isFalse();

        Act.Await step = save("renew");
        digest = "second";
        Turn turn = resume(timeOut(step), "text");

        assertThat(turn.isParked()).isFalse();
        assertThat(((Outcome.Failure) turn.outcome()).type()).isEqualTo("WrongType");
    }

    @Test
    void oneThatWaitedThroughAnUpgradeIsParked() {
        Act.Await step = save("await");
        digest = "second";

        assertThat(resume(step, "text").isParked()).isTrue();
        assertThat(resume(step, 5).outcome()).isEqualTo(Outcome.Data.NOTHING);
    }

    @Test
    void soIsOneThatTimedOutAfterItAndWaitedAgain() {
        Act.Await first = save("poll");
        digest = "second";
        Act.Await third = timeOut(timeOut(first));

        assertThat(resume(third, "text").isParked()).isTrue();
    }

    @Test
    void soIsOneThatWasSavedDuringIt() {
        doubtful = Optional.of(Set.of());
        Act.Await step = save("await");
        doubtful = Optional.empty();

        assertThat(resume(step, "text").isParked()).isTrue();
    }

    @Test
    void soIsOneThatMeetsAWidenedValueAfterARollback() {
        Act.Await step = save("await");
        doubtful = Optional.of(Set.of());

        assertThat(resume(step, new BigDecimal("99.50")).isParked()).isTrue();
    }

    @Test
    @ExpectedToFail("a result may come from a caller that the constructor is there to correct, so it is not compared")
    void soIsOneWhoseResultANewConstructorWouldRound() {
        Act.Await step = save("price");
        digest = "second";
        program = LoadedProgram.load(Jars.compile(SOURCE.formatted("amount = amount.setScale(2, RoundingMode.DOWN);")));

        assertThat(resume(step, new Money(new BigDecimal("1.005"))).isParked()).isTrue();
    }

    @Test
    @ExpectedToFail("a promise does not say which version's time it is from, and the new step has only the field")
    void soIsOneThatReadsAnOlderPromiseFromAField() {
        Act.Await step = save("keep");
        digest = "second";

        assertThat(resume(timeOut(step), "text").isParked()).isTrue();
    }

    @Test
    void soIsOneWhoseOwnCallGivesAConstantThatAnotherProgramHasGained() {
        assertThat(resume(save("pay"), "BOOKED_LATE").isParked()).isTrue();
        assertThat(resume(timeOut(save("pay")), "BOOKED_LATE").isParked()).isTrue();
    }

    @Test
    void butNotIfItGivesAnotherKindOfThing() {
        Turn turn = resume(save("pay"), 1.5);

        assertThat(turn.isParked()).isFalse();
        assertThat(((Outcome.Failure) turn.outcome()).type()).isEqualTo("WrongType");
    }

    @Test
    @ExpectedToFail("in a promise that it was passed, that cannot be told from a caller's wrong value")
    void soIsOneThatMeetsAConstantThatAnotherProgramHasGained() {
        assertThat(resume(save("book"), "BOOKED_LATE").isParked()).isTrue();
    }

    @Test
    void anUpgradeThatChangesTheTypeOfAResultIsRefused() {
        String source = """
                record Receipt(long balance) {}
                interface I extends Remote { Promise<%1$s> deposit(long amount); }
                class A extends Durable<Void> implements I {
                  public Promise<%1$s> deposit(long amount) { return Promise.of(%2$s); }
                }""";
        Versions app = new Versions(source.formatted("Long", "amount"));

        assertThat(app.upgrade(source.formatted("Receipt", "new Receipt(amount)")))
                .isNotEmpty();
    }

    /** Runs a step whose promise has not settled, and returns the one that it saves. */
    private Act.Await timeOut(Act.Await step) {
        return Bench.acts(bench.resume(step), Act.Await.class).getFirst();
    }

    private Act.Await save(String method) {
        Turn turn = bench.call(object, method, bench.reference(bench.fresh(Names.Kind.PROMISE)));
        return Bench.acts(turn, Act.Await.class).getFirst();
    }

    private Turn resume(Act.Await step, Object result) {
        bench.settle(step.promises()[0], Outcomes.of(result, bench.scope()));
        return bench.resume(step);
    }

    private Turn run(Delivery delivery) {
        return new TurnRunner(new TurnScope(delivery).doubting(doubtful).inVersion(digest), program.codeOf("app"))
                .run(_ -> null);
    }
}
