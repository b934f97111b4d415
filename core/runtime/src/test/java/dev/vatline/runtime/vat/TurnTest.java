package dev.vatline.runtime.vat;

import static dev.vatline.runtime.Bench.acts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Timer;
import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.values.Outcomes;
import dev.vatline.values.directory.Order;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnTest {
    interface Account extends Remote {
        Promise<Long> deposit(long cents);

        Promise<Long> balance();

        void note(String text);

        Promise<Long> pay(Account to, long cents);

        Promise<Void> payThenThrow(Account to);

        Promise<Void> keepAndFail();

        Account child();

        Viewer viewer();

        Promise<Boolean> isMe(Account other);

        Promise<Long> countDown(int from);

        void remind(boolean cancel);

        void race(Promise<Long> one, Promise<Long> other);
    }

    interface Viewer extends Remote {
        Promise<String> view();
    }

    interface Editor extends Remote {
        void edit();
    }

    interface Steps {
        Promise<Long> settle(long cents, Promise<Long> paid);

        Promise<Long> count(int left);

        void ring(boolean fail);
    }

    static final class Both extends Durable<Void> implements Viewer, Editor {
        @Override
        public Promise<String> view() {
            return Promise.of("seen");
        }

        @Override
        public void edit() {}
    }

    static final class Ledger extends Durable<Steps> implements Account, Steps {
        private long balance;

        Ledger(long opening) {
            if (opening < 0) {
                throw new Refusal("negative");
            }
            balance = opening;
        }

        @Override
        public Promise<Long> deposit(long cents) {
            balance = Math.addExact(balance, cents);
            return balance();
        }

        @Override
        public Promise<Long> balance() {
            return Promise.of(balance);
        }

        @Override
        public void note(String text) {}

        @Override
        public Promise<Long> pay(Account to, long cents) {
            balance -= cents;
            to.note("coming");
            Promise<Long> paid = to.child().deposit(cents);
            return after(paid).settle(cents, paid);
        }

        @Override
        public Promise<Long> settle(long cents, Promise<Long> paid) {
            balance += 1;
            return Promise.of(paid.get());
        }

        @Override
        public Promise<Void> payThenThrow(Account to) {
            pay(to, 5);
            throw new Refusal("changed my mind");
        }

        @Override
        public Promise<Void> keepAndFail() {
            balance++;
            return Promise.failed(new Refusal("kept"));
        }

        @Override
        public Account child() {
            Ledger child = new Ledger(1);
            Account reference = export(Account.class, child);
            child.balance++;
            return reference;
        }

        @Override
        public Viewer viewer() {
            return export(Viewer.class, new Both());
        }

        @Override
        public Promise<Boolean> isMe(Account other) {
            return Promise.of(new HashSet<>(List.of(this)).contains(other) && equals(other));
        }

        @Override
        public Promise<Long> countDown(int from) {
            return count(from);
        }

        @Override
        public Promise<Long> count(int left) {
            return left == 0 ? balance() : later().count(left - 1);
        }

        @Override
        public void remind(boolean cancel) {
            Timer timer = schedule(Duration.ofNanos(1_500_000), steps -> steps.ring(true));
            if (cancel) {
                timer.cancel();
            }
        }

        @Override
        public void race(Promise<Long> one, Promise<Long> other) {
            afterAny(one, other).ring(false);
            within(Duration.ofSeconds(1), one, other).ring(false);
        }

        @Override
        public void ring(boolean fail) {
            if (fail) {
                throw new Refusal("rang");
            }
        }
    }

    private final Bench bench = Bench.onClassPath();
    private final long ledger = bench.create(Ledger.class.getName(), 100);
    private final Promise<Object> other = bench.reference(bench.fresh(Names.Kind.PROMISE));

    @Test
    void fieldsAreSavedOnlyWhenTheyChange() {
        assertThat(bench.call(ledger, "deposit", 5).acts()).singleElement().isInstanceOf(Act.Save.class);
        assertThat(bench.call(ledger, "balance").acts()).isEmpty();
        assertThat(bench.ask(ledger, "balance")).isEqualTo(105L);
    }

    @Test
    void aTurnThatThrowsLeavesNoTrace() {
        assertThat(bench.call(ledger, "payThenThrow", other))
                .isEqualTo(Turn.failed(new Outcome.Failure(
                        Outcome.Certainty.THREW, "Refusal", "changed my mind", "vat bench, Account.payThenThrow")));
        assertThat(bench.ask(ledger, "balance")).isEqualTo(100L);
    }

    @Test
    void anUnexpectedExceptionNamesItsLine() {
        assertThat(failure(bench.call(ledger, "deposit", Long.MAX_VALUE)).origin())
                .matches("vat bench, Account.deposit \\(TurnTest.java:\\d+\\)");
    }

    @Test
    void returningAFailedPromiseKeepsTheTurn() {
        Turn turn = bench.call(ledger, "keepAndFail");
        assertThat(acts(turn, Act.Resolve.class))
                .singleElement()
                .extracting(Act.Resolve::outcome)
                .isInstanceOf(Outcome.Failure.class);
        assertThat(bench.ask(ledger, "balance")).isEqualTo(101L);
    }

    @Test
    void badMessagesDoNotRun() {
        assertNotRun(bench.call(ledger, "steal"), "UnknownMethod", "Account has no method \"steal\"");
        assertNotRun(bench.call(ledger, "settle", 1, 1), "UnknownMethod", "settle");
        assertNotRun(bench.call(ledger, "getClass"), "UnknownMethod", "getClass");
        assertNotRun(bench.call(ledger, Order.CONSTRUCTOR, 999), "UnknownMethod", "<init>");
        assertNotRun(bench.call(ledger, "deposit", "5"), "WrongType", "argument 1 of Account.deposit");
        assertNotRun(bench.call(ledger, "deposit"), "WrongType", "takes (long), but got 0");
        assertNotRun(bench.call(ledger, "deposit", 1, 2), "WrongType", "but got more");
        assertNotRun(bench.deliver(ledger, Value.EMPTY), "MalformedValue", "ends too soon");
    }

    @Test
    void aConstructorCanRefuse() {
        assertThatThrownBy(() -> bench.create(Ledger.class.getName(), -1)).hasMessageContaining("Refusal: negative");
        assertThatThrownBy(() -> bench.create(Ledger.class.getName(), "x"))
                .hasMessageContaining("argument 1 of new Ledger");
        assertThatThrownBy(() -> bench.create("java.lang.Thread")).hasMessageContaining("does not extend Durable");
    }

    @Test
    void aNewObjectIsSavedAsItIsAtTheEndOfTheTurn() {
        assertThat(bench.ask(name(bench.call(ledger, "child")), "balance")).isEqualTo(2L);
    }

    @Test
    void onlyTheExportedInterfaceCanBeCalled() {
        long viewer = name(bench.call(ledger, "viewer"));
        assertThat(bench.ask(viewer, "view")).isEqualTo("seen");
        assertNotRun(bench.call(viewer, "edit"), "UnknownMethod", "Viewer has no method");
        assertThatThrownBy(() -> bench.create(Both.class.getName())).hasMessageContaining("several remote interfaces");
    }

    @Test
    void anObjectEqualsItsReference() {
        assertThat(bench.ask(ledger, "isMe", bench.reference(ledger))).isEqualTo(true);
        assertThat(bench.ask(ledger, "isMe", other)).isEqualTo(false);
    }

    @Test
    void sendsKeepProgramOrderAndChain() {
        List<Act.Send> sends = acts(bench.call(ledger, "pay", other, 30), Act.Send.class);
        assertThat(sends).hasSize(3);
        assertThat(sends.get(0).result()).isEqualTo(Names.NONE);
        assertThat(sends.get(2).target()).isEqualTo(sends.get(1).result());
    }

    @Test
    void aStepThatThrowsRejectsItsResultWithTheFirstCauseAndChangesNothing() {
        Turn paying = bench.call(ledger, "pay", other, 30);
        Act.Await step = acts(paying, Act.Await.class).getFirst();
        Outcome.Failure cut = new Outcome.Failure(Outcome.Certainty.NOT_RUN, "Cut", "full", "elsewhere");
        bench.settle(step.promises()[0], cut);
        long resolver = acts(paying, Act.MakePromise.class).getFirst().resolver();
        assertThat(bench.resume(step)).isEqualTo(Turn.failed(cut.asRan()).deciding(resolver));
        assertThat(bench.ask(ledger, "balance")).isEqualTo(70L);
    }

    @Test
    void aLoopOfStepsUsesOnePromise() {
        Turn turn = bench.call(ledger, "countDown", 3);
        long resolver = acts(turn, Act.MakePromise.class).getFirst().resolver();
        for (int i = 0; i < 3; i++) {
            turn = bench.resume(acts(turn, Act.Await.class).getFirst());
            assertThat(turn.acts()).hasSize(1);
        }
        assertThat(turn.acts()).containsExactly(new Act.Resolve(resolver, Outcomes.of(100L, bench.scope())));
    }

    @Test
    void aTimerIsNeverEarlyAndItsFailureIsLeftForTheOperator() {
        Act.Await timer =
                acts(bench.call(ledger, "remind", false), Act.Await.class).getFirst();
        assertThat(timer.deadlineMillis()).isEqualTo(Bench.NOW_MILLIS + 2);
        assertThat(failure(bench.resume(timer)).message()).isEqualTo("rang");
        assertThat(acts(bench.call(ledger, "remind", true), Act.Await.class)).isEmpty();
    }

    @Test
    void aPromiseThatWasMadeSettledCountsTowardAJoin() {
        List<Act.Await> waits = acts(bench.call(ledger, "race", 5, other), Act.Await.class);
        assertThat(waits).extracting(Act.Await::needed).containsExactly(0, 1);
        assertThat(waits)
                .extracting(Act.Await::deadlineMillis)
                .containsExactly(Act.Await.NEVER, Bench.NOW_MILLIS + 1000);
    }

    @Test
    void aDurableObjectCannotBeMadeOutsideAVat() {
        assertThatThrownBy(() -> new Ledger(1)).hasMessageContaining("only in a vat");
    }

    private static long name(Turn turn) {
        return ((Outcome.Reference) turn.outcome()).name();
    }

    private static Outcome.Failure failure(Turn turn) {
        assertThat(turn.acts()).isEmpty();
        return (Outcome.Failure) turn.outcome();
    }

    private static void assertNotRun(Turn turn, String type, String message) {
        assertThat(failure(turn).certainty()).isEqualTo(Outcome.Certainty.NOT_RUN);
        assertThat(failure(turn).type()).isEqualTo(type);
        assertThat(failure(turn).message()).contains(message);
    }
}
