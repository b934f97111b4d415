package dev.vatline.examples.reservation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.examples.Crashes;
import dev.vatline.examples.reservation.Payee.Takings;
import dev.vatline.examples.reservation.Payer.Funds;
import dev.vatline.examples.reservation.Payer.Verdict;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class ReservationTest {
    private static final Duration REVIEW = Duration.ofSeconds(2);
    private static final Duration LONG_ENOUGH = Duration.ofMinutes(5);
    private static final Duration TOO_SHORT = Duration.ofSeconds(1);

    private World world;
    private Client client;
    private Payer payer;
    private Payee payee;

    private void start(long seed, Duration reviewTime) {
        world = World.plan().seed(seed).start();
        client = world.client("east");
        payer = client.create(
                "payer", Payer.class, Blueprint.of(ReservingBank.class, 1000L).onKernel(Crashes.WEST));
        payee = client.create(
                "payee",
                Payee.class,
                Blueprint.of(ReviewingBank.class, 300L, reviewTime).onKernel(Crashes.SOUTH));
        world.settle();
    }

    @Test
    void anAnswerThatComesDaysLateIsCancelled() {
        start(1, Duration.ofDays(3));
        Promise<Verdict> verdict = payer.pay(payee, 200, Duration.ofHours(1));
        assertThat(client.await(payer.funds())).isEqualTo(new Funds(800, 200, 0));

        world.skip(Duration.ofHours(2));
        assertThat(client.await(verdict)).isEqualTo(Verdict.TIMED_OUT);
        assertThat(client.await(payer.funds())).isEqualTo(new Funds(1000, 0, 0));

        world.skip(Duration.ofDays(3));
        assertThat(client.await(payer.funds())).isEqualTo(new Funds(1000, 0, 1));
        assertThat(client.await(payee.takings())).isEqualTo(new Takings(0, 0));
        Crashes.assertAtRest(world);
    }

    @Test
    void releasesWhenThePayeeIsGone() {
        start(1, REVIEW);
        client.await(client.end("payee"));

        assertThat(client.await(payer.pay(payee, 200, LONG_ENOUGH))).isEqualTo(Verdict.DECLINED);
        assertThat(client.await(payer.funds())).isEqualTo(new Funds(1000, 0, 0));
        Crashes.assertAtRest(world);
    }

    @ParameterizedTest
    @ValueSource(ints = {Crashes.WEST, Crashes.SOUTH})
    void eachPaymentEndsRightWhereverANodeDies(int kernel) {
        int crashes = Crashes.atEveryWrite(write -> {
            start(write, REVIEW);
            Crashes crash = Crashes.atWrite(world, kernel, write);
            Promise<Verdict> accepted = payer.pay(payee, 100, LONG_ENOUGH);
            Promise<Verdict> tooLarge = payer.pay(payee, 400, LONG_ENOUGH);
            Promise<Verdict> tooSlow = payer.pay(payee, 200, TOO_SHORT);

            assertThat(client.await(accepted)).isEqualTo(Verdict.SETTLED);
            assertThat(client.await(tooLarge)).isEqualTo(Verdict.DECLINED);
            // If the payer is down for the whole review, it may hear the answer before it looks at the clock.
            boolean timedOut = client.await(tooSlow) == Verdict.TIMED_OUT;
            assertThat(timedOut || crash.happened()).isTrue();
            assertBooks(timedOut ? 100 : 300, timedOut ? 1 : 0);
            return crash;
        });
        assertThat(crashes).isGreaterThan(5);
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void answersThatRaceTheirTimeoutsStrandNoMoney(long seed) {
        start(seed, REVIEW);
        SplittableRandom random = world.random();
        world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofSeconds(1));
        List<Promise<Verdict>> verdicts = new ArrayList<>();
        for (int payment = 0; payment < 50; payment++) {
            verdicts.add(payer.pay(payee, 10, REVIEW.plusMillis(random.nextInt(160))));
            world.run(Duration.ofMillis(random.nextInt(200)));
        }
        world.heal();

        List<Verdict> ends =
                verdicts.stream().map(verdict -> client.await(verdict)).toList();
        assertThat(ends).doesNotContain(Verdict.DECLINED);
        assertBooks(10L * Collections.frequency(ends, Verdict.SETTLED), Collections.frequency(ends, Verdict.TIMED_OUT));
    }

    private void assertBooks(long settledCents, long lateAnswers) {
        world.settle();
        world.skip(LONG_ENOUGH);
        assertThat(client.await(payer.funds())).isEqualTo(new Funds(1000 - settledCents, 0, lateAnswers));
        assertThat(client.await(payee.takings())).isEqualTo(new Takings(settledCents, 0));
        Crashes.assertAtRest(world);
    }
}
