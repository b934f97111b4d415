package dev.vatline.simulator.random;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The vats of a {@link KeyedRun}. Each writes down what it is called with, and can pass calls and references on. */
public interface Till extends Remote {
    /** A payment, or else a plain call that was sent after it. */
    record Line(int payment, boolean isPayment) {}

    /** The payer's published object. */
    interface Progress extends Remote {
        /** How many of the payments it has sent. */
        Promise<Integer> sent();
    }

    /** Answers with the number of its line. */
    Promise<Integer> pay(int payment, Promise<Integer> cents);

    Promise<Integer> payAt(Till other, int payment, Promise<Integer> cents);

    void follow(int payment);

    void followAt(Till other, int payment);

    Promise<List<Line>> lines();

    Till slowly(Till other, int millis);

    Promise<Integer> slowCents(int cents, int millis);

    Promise<Void> watch(Progress payer);

    /** Asks the payer, or answers zero if none has called. */
    Promise<Integer> progress();

    /** Its own steps. */
    interface Later {
        Till give(Till other);

        Promise<Integer> count(int cents);
    }

    /** The vat. */
    final class Saved extends Durable<Later> implements Till, Later {
        private final List<Line> lines = new ArrayList<>();
        private @Nullable Progress payer;

        @Override
        public Promise<Integer> pay(int payment, Promise<Integer> cents) {
            lines.add(new Line(payment, true));
            return Promise.of(lines.size() - 1);
        }

        @Override
        public Promise<Integer> payAt(Till other, int payment, Promise<Integer> cents) {
            return other.pay(payment, cents);
        }

        @Override
        public void follow(int payment) {
            lines.add(new Line(payment, false));
        }

        @Override
        public void followAt(Till other, int payment) {
            other.follow(payment);
        }

        @Override
        public Promise<List<Line>> lines() {
            return Promise.of(List.copyOf(lines));
        }

        @Override
        public Till slowly(Till other, int millis) {
            return after(Duration.ofMillis(millis)).give(other);
        }

        @Override
        public Till give(Till other) {
            return other;
        }

        @Override
        public Promise<Integer> slowCents(int cents, int millis) {
            return after(Duration.ofMillis(millis)).count(cents);
        }

        @Override
        public Promise<Integer> count(int cents) {
            return Promise.of(cents);
        }

        @Override
        public Promise<Void> watch(Progress given) {
            payer = given;
            return Promise.done();
        }

        @Override
        public Promise<Integer> progress() {
            return payer == null ? Promise.of(0) : payer.sent();
        }
    }
}
