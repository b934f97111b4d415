package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.diagnosis.Breaker;
import dev.vatline.node.diagnosis.Probe;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call goes on when its caller can no longer hear of it. If it then fails, the operator must. */
class UnheardFailuresTest {
    interface Bank extends Remote {
        /** Makes two calls on another bank, and awaits them. */
        void order(Bank other);

        /** Fails in a step, or in a call that the step returns, once {@link #open} has run. */
        Promise<Void> pay(boolean failsInACall);

        /** Keeps the result of a call that fails, without a look. */
        void keep(Bank other);

        void forget();

        /** Calls the other bank once {@link #open} has run, and ignores the result. */
        void ignoreLater(Bank other);

        /** Has a step return the result of a call, and ignores the step's own. */
        void returnInAStep(Bank other);

        /** The same, with a call to a broker for the step. */
        void returnThrough(Bank broker, Bank other);

        Promise<Void> echo(Promise<Void> result);

        Bank whenOpen();

        Promise<Void> check();

        void open();

        /** The name of the promise that the last {@link #pay} returned. */
        Promise<String> payment();
    }

    interface BankSteps {
        Promise<Void> settle(boolean failsInACall);

        void heard();

        void ignore(Bank other);

        Promise<Void> finish(Promise<Void> result);
    }

    static final class Branch extends Durable<BankSteps> implements Bank, BankSteps {
        private final List<Deferred<Bank>> gates = new ArrayList<>();
        private final List<Promise<Void>> kept = new ArrayList<>();
        private String payment = "";

        @Override
        public void keep(Bank other) {
            kept.add(other.check());
        }

        @Override
        public void forget() {
            kept.clear();
        }

        @Override
        public void returnInAStep(Bank other) {
            var _ = later().finish(other.check());
        }

        @Override
        public void returnThrough(Bank broker, Bank other) {
            var _ = broker.echo(other.check());
        }

        @Override
        public Promise<Void> echo(Promise<Void> result) {
            return result;
        }

        @Override
        public Promise<Void> finish(Promise<Void> result) {
            return result;
        }

        @Override
        public void ignoreLater(Bank other) {
            after(whenOpen()).ignore(other);
        }

        @Override
        public void ignore(Bank other) {
            var _ = other.check();
        }

        @Override
        public void order(Bank other) {
            after(other.pay(false)).heard();
            after(other.whenOpen().check()).heard();
        }

        @Override
        public Promise<Void> pay(boolean failsInACall) {
            Promise<Void> result = after(whenOpen()).settle(failsInACall);
            payment = result.toString();
            return result;
        }

        @Override
        public Bank whenOpen() {
            gates.add(newPromise());
            return gates.getLast().promise().as(Bank.class);
        }

        @Override
        public Promise<Void> check() {
            throw new Refusal("the call bounced");
        }

        @Override
        public void open() {
            gates.forEach(gate -> gate.resolver().resolve(this));
            gates.clear();
        }

        @Override
        public Promise<String> payment() {
            return Promise.of(payment);
        }

        @Override
        public Promise<Void> settle(boolean failsInACall) {
            if (failsInACall) {
                return export(Bank.class, this).check();
            }
            throw new Refusal("the step bounced");
        }

        @Override
        public void heard() {}
    }

    private final Site site = Site.small();
    private final World world = site.world;
    private final Bank bank = bank("bank", 0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailureIsListedIfItsCallerIsLost(boolean failsBeforeTheCommand) {
        bank("shop", 2).order(bank);
        world.settle();
        world.isolate("south");
        if (failsBeforeTheCommand) {
            bank.open();
            world.run(Duration.ofSeconds(1));
        }
        site.abandonTheSouth();
        bank.open();
        world.settle();

        assertThat(failures()).containsExactlyInAnyOrder("the step bounced", "the call bounced");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStepsFailureIsListedIfItsResultWasBroken(boolean failsInACall) {
        Promise<Void> paid = bank.pay(failsInACall);
        long payment = Words.name(site.client.await(bank.payment()), Names.Kind.PROMISE);
        world.run(Duration.ofSeconds(5));
        Breaker.breakPromise(new Probe(world.operator("east"), world::await, (_, _) -> {}), payment, "enough");
        assertThat(site.failureOf(paid)).isEqualTo("BrokenByOperator");
        world.settle();

        bank.open();
        world.settle();

        assertThat(failures()).containsExactly(failsInACall ? "the call bounced" : "the step bounced");
    }

    @Test
    void onlyTheUndoneCallsOfLostCallersAreDropped() {
        Bank survivor = bank("survivor", 1);
        survivor.keep(bank);
        world.settle();
        long saved = world.kernel(0).census().continuations();
        bank("shop", 2).keep(bank);
        world.settle();
        assertThat(world.kernel(0).census().continuations()).isEqualTo(saved + 1);

        site.abandonTheSouth();
        survivor.forget();
        world.settle();

        assertThat(world.kernel(0).failures()).singleElement().matches(failure -> failure.object() != Names.NONE);
        Space.UNDONE_CALLS.forEach(world.rows(0), (key, _) -> fail("%s is left", key));
    }

    @Test
    void aFailureThatIsLetGoUnseenIsListedThoughItsCallIsLost() {
        bank.keep(bank("shop", 2));
        world.settle();
        site.abandonTheSouth();

        bank.forget();
        world.settle();

        assertThat(failures()).containsExactly("the call bounced");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDiscardedCallIsListedIfOnlyTheOperatorWatchesIt(boolean isThroughABroker) {
        Bank payee = bank("payee", 2);
        Bank broker = bank("broker", 0);
        world.settle();
        world.isolate("south");
        if (isThroughABroker) {
            bank.returnThrough(broker, payee);
        } else {
            bank.returnInAStep(payee);
        }
        world.run(Duration.ofSeconds(1));

        site.abandonTheSouth();
        world.settle();

        assertThat(world.kernel(0).failures())
                .singleElement()
                .matches(listed -> listed.failure().type().endsWith("Abandoned"));
    }

    @Test
    void anIgnoredCallIsListedWhereItWasBeingRelayed() {
        bank.ignoreLater(bank("payee", 1));
        site.move("payee", 2);
        site.restart(0);
        world.isolate("south");
        bank.open();
        world.run(Duration.ofSeconds(5));

        site.abandonTheSouth();
        world.settle();

        assertThat(world.kernel(1).failures())
                .singleElement()
                .matches(listed -> listed.failure().type().endsWith("Abandoned"));
    }

    private List<String> failures() {
        return world.kernel(0).failures().stream()
                .map(unobserved -> unobserved.failure().message())
                .toList();
    }

    private Bank bank(String name, int kernel) {
        return site.client.await(
                site.client.create(name, Bank.class, Blueprint.of(Branch.class).onKernel(kernel)));
    }
}
