package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.OtherVersions;
import dev.vatline.values.Outcomes;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A step that cannot read a result is parked alone, whoever gave it and whichever version saved the step. */
class ResultsAcrossVersionsTest {
    private static final String SOURCE = """
            record Money(BigDecimal amount) { Money { %s } }
            enum State { BOOKED }
            interface Payee extends Remote { Promise<State> deposit(); }
            interface I extends Remote {
              void pay(Payee payee); void tolerate(Promise<Long> paid); void addNow(Promise<Long> paid);
              void await(Promise<Long> paid); void price(Promise<Money> price); void book(Promise<State> state);
              void poll(Promise<Long> paid); void renew(Promise<Long> paid); void keep(Promise<Long> paid);
            }
            interface S {
              void paid(Promise<State> state); void shrug(Promise<Long> paid);
              void settle(Promise<Long> paid); void note(Promise<Money> price); void booked(Promise<State> state);
              void check(Promise<Long> paid); void replace(Promise<Long> paid); void checkKept();
            }
            class A extends Durable<S> implements I, S {
              long total; Money last; State state; Promise<Long> kept;
              public void pay(Payee payee) { paid(payee.deposit()); }
              public void paid(Promise<State> p) { if (p.isSettled()) booked(p); else within(Duration.ofSeconds(1), p).paid(p); }
              public void tolerate(Promise<Long> paid) { after(paid).shrug(paid); }
              public void shrug(Promise<Long> paid) { try { settle(paid); } catch (Failure e) { total = -1; } }
              public void addNow(Promise<Long> paid) { settle(paid); }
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
    private OtherVersions others = OtherVersions.NONE;
    private final Bench bench = new Bench("app", this::run);
    private final long object = bench.create("app.A");

    @ParameterizedTest
    @CsvSource({"await, text", "book, BOOKED_LATE", "pay, BOOKED_LATE"})
    void anUnreadableValueParksItsStepAlone(String method, String value) {
        assertParkedAlone(resume(save(method), value), "WrongType");
    }

    @ParameterizedTest
    @ValueSource(strings = {"poll", "renew", "keep", "pay"})
    void aStepThatWaitedAgainOrReadsAFieldIsParkedAlone(String method) {
        assertParkedAlone(resume(timeOut(save(method)), 1.5), "WrongType");
    }

    @Test
    void aStepThatCatchesTheFailureIsStillParked() {
        assertParkedAlone(resume(save("tolerate"), "text"), "WrongType");
    }

    @Test
    void aWidenedValueAfterARollbackParksItsStepAlone() {
        Act.Await step = save("await");
        others = OtherVersions.withNoHistory(Set.of());

        assertParkedAlone(resume(step, new BigDecimal("99.50")), "WrongType");
    }

    @Test
    void aComponentThatOnlyAnotherVersionKnowsParksItsStepAlone() {
        record Priced(BigDecimal amount, String currency) {}
        others = OtherVersions.withNoHistory(Set.of("currency"));

        assertParkedAlone(resume(save("price"), new Priced(BigDecimal.ONE, "EUR")), "WouldLoseData");
    }

    @Test
    void aResultThatANewConstructorWouldRoundWaitsForARollback() {
        Act.Await step = save("price");
        LoadedProgram first = program;
        program = LoadedProgram.load(Jars.compile(SOURCE.formatted("amount = amount.setScale(2, RoundingMode.DOWN);")));
        assertParkedAlone(resume(step, new Money(new BigDecimal("1.005"))), "WouldLoseData");

        program = first;
        assertThat(bench.resume(step).outcome()).isEqualTo(Outcome.Data.NOTHING);
    }

    @Test
    void aConstructorMayRescaleWhatJsonSpeltOutButNotRoundIt() {
        program = LoadedProgram.load(Jars.compile(SOURCE.formatted("amount = amount.setScale(2, RoundingMode.DOWN);")));

        assertParkedAlone(resume(save("price"), Map.of("amount", new BigDecimal("1.005"))), "WouldLoseData");
        assertThat(resume(save("price"), Map.of("amount", new BigDecimal("1.5")))
                        .outcome())
                .isEqualTo(Outcome.Data.NOTHING);
    }

    @Test
    void aCallThatCannotReadAPromiseFails() {
        long promise = bench.fresh(Names.Kind.PROMISE);
        bench.settle(promise, Outcomes.of("text", bench.scope()));

        Turn turn = bench.call(object, "addNow", bench.reference(promise));

        assertThat(turn.isParked()).isFalse();
        assertThat(((Outcome.Failure) turn.outcome()).type()).isEqualTo("WrongType");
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

    private static void assertParkedAlone(Turn turn, String failureType) {
        assertThat(turn.parked()).isEqualTo(Turn.Parked.ALONE);
        assertThat(((Outcome.Failure) turn.outcome()).type()).isEqualTo(failureType);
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
        return new TurnRunner(new TurnScope(delivery).beside(others), program.codeOf("app")).run(_ -> null);
    }
}
